"""`POST /v1/responses`."""

import time
from functools import partial
from typing import Literal

import msgspec

from plas.gateway.compatible.delivery import CompletionRequest, Renderer
from plas.gateway.compatible.errors import StreamedError, build_openai_detail, is_context_overflow
from plas.gateway.compatible.history import detect_separator, restore_history
from plas.gateway.compatible.responses_request import (
    HISTORY_SEARCH,
    ITEM_FORMAT,
    FunctionChoice,
    ResponseId,
    ResponsesRequest,
    build_previous_response_error,
    decode_response_id,
    iterate_functions,
    translate_request,
)
from plas.gateway.compatible.submission import submit_request
from plas.gateway.compatible.turns import Conversation
from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import PROGRAM_ID_HEADERS, find_header_id
from plas.gateway.sampling import JsonObject
from plas.protocol.calls import Admitted, Call
from plas.protocol.chat import decode_tool_calls

Status = Literal["in_progress", "completed", "incomplete"]

_INCOMPLETE_REASONS: dict[str | None, str] = {
    "length": "max_output_tokens",
    "content_filter": "content_filter",
}


class OutputText(msgspec.Struct, gc=False, tag="output_text"):
    text: str
    annotations: list[JsonObject] = []


class MessageItem(msgspec.Struct, gc=False, tag="message"):
    id: str
    status: Status
    content: list[OutputText]
    role: Literal["assistant"] = "assistant"


class FunctionCallItem(msgspec.Struct, gc=False, tag="function_call"):
    id: str
    status: Status
    call_id: str
    name: str
    arguments: str
    namespace: str | msgspec.UnsetType = msgspec.UNSET


class InputTokensDetails(msgspec.Struct, gc=False):
    cached_tokens: int
    cache_write_tokens: int = 0


class OutputTokensDetails(msgspec.Struct, gc=False):
    reasoning_tokens: int = 0


class ResponseUsage(msgspec.Struct, gc=False):
    input_tokens: int
    input_tokens_details: InputTokensDetails
    output_tokens: int
    output_tokens_details: OutputTokensDetails
    total_tokens: int


class Response(msgspec.Struct, gc=False):
    """`instructions` and `tools` of the request are not echoed."""

    id: str
    created_at: int
    model: str
    previous_response_id: str | None
    parallel_tool_calls: bool
    tool_choice: str | FunctionChoice
    status: Status | Literal["failed"] = "in_progress"
    output: list[MessageItem | FunctionCallItem] = []
    usage: ResponseUsage | None = None
    error: dict[str, str] | None = None
    incomplete_details: dict[str, str] | None = None
    tools: list[JsonObject] = []
    object: Literal["response"] = "response"


_request_decoder = msgspec.json.Decoder(ResponsesRequest[msgspec.Raw])
_encode = msgspec.json.Encoder().encode


class ResponseRenderer(Renderer):
    def __init__(self, request: ResponsesRequest[msgspec.Raw], preamble_hash: str) -> None:
        self._id = ResponseId("", "", preamble_hash)
        self._response = Response(
            "",
            int(time.time()),
            request.model,
            request.previous_response_id,
            request.parallel_tool_calls is not False,
            request.tool_choice or "auto",
        )
        self._namespaced_functions = {
            name: (namespace, tool.name)
            for name, namespace, tool in iterate_functions(request)
            if namespace
        }
        self._is_streaming = bool(request.stream)
        self._event_count = 0
        self._has_message_item = False

    def render_response(self, call: Call) -> bytes:
        self._identify_response(call)
        self._complete_response(call)
        return _encode(self._response)

    def render_stream_start(self, call: Admitted | Call) -> bytes:
        self._identify_response(call)
        return self._render_event("created", response=self._response) + self.render_keep_alive()

    def render_text(self, text: str) -> bytes:
        events = b""
        if not self._has_message_item:
            self._has_message_item = True
            item = MessageItem(self._get_message_id(), "in_progress", [])
            events += self._render_event("output_item.added", output_index=0, item=item)
            events += self._render_part_event("content_part.added", part=OutputText(""))
        return events + self._render_part_event("output_text.delta", delta=text, logprobs=[])

    def render_keep_alive(self) -> bytes:
        # Not a comment, because Codex measures its idle timeout between events.
        return self._render_event("in_progress", response=self._response)

    def render_stream_end(self, call: Call) -> bytes:
        events = [] if self._has_message_item or call.tool_calls else [self.render_text("")]
        self._complete_response(call)
        for index, item in enumerate(self._response.output):
            if isinstance(item, MessageItem):
                events += (
                    self._render_part_event("output_text.done", text=call.text, logprobs=[]),
                    self._render_part_event("content_part.done", part=item.content[0]),
                )
            else:
                events += self._render_function_call(index, item)
            events.append(self._render_event("output_item.done", output_index=index, item=item))
        events.append(self._render_event(self._response.status, response=self._response))
        return b"".join(events)

    def render_stream_error(self, error: HttpError) -> bytes:
        self._response.status = "failed"
        code, message = "server_error", f"{error.code}: {error.message}"
        if is_context_overflow(error):
            detail = build_openai_detail(error)
            code, message = detail.code, detail.message
        self._response.error = {"code": code, "message": message}
        return self._render_event("failed", response=self._response)

    def set_program_id(self, program_id: str) -> None:
        self._id.program_id = program_id

    def translate_error(self, error: HttpError) -> HttpError:
        if self._is_streaming and is_context_overflow(error):
            # Some versions of Codex recognize an overflow only by this event.
            self._response.id = self._id.encode()
            events = self._render_event("created", response=self._response)
            return StreamedError(error, events + self.render_stream_error(error))
        return build_previous_response_error() if error.code == "unknown_dependency" else error

    def _identify_response(self, call: Admitted | Call) -> None:
        self._id.call_id = call.call_id
        self._response.id = self._id.encode()

    def _get_message_id(self) -> str:
        return f"msg_{self._id.call_id}"

    def _complete_response(self, call: Call) -> None:
        response = self._response
        reason = _INCOMPLETE_REASONS.get(call.finish_reason)
        status: Status = "incomplete" if reason else "completed"
        response.status = status
        if reason:
            response.incomplete_details = {"reason": reason}
        if call.text or not call.tool_calls:
            message = MessageItem(self._get_message_id(), status, [OutputText(call.text)])
            response.output.append(message)
        for tool_call in decode_tool_calls(call.tool_calls):
            name, arguments = tool_call.function.name, tool_call.function.arguments
            item = FunctionCallItem(f"fc_{tool_call.id}", status, tool_call.id, name, arguments)
            if name in self._namespaced_functions:
                item.namespace, item.name = self._namespaced_functions[name]
            response.output.append(item)
        response.usage = ResponseUsage(
            call.prompt_tokens,
            InputTokensDetails(call.cached_tokens),
            call.output_tokens,
            OutputTokensDetails(),
            call.prompt_tokens + call.output_tokens,
        )

    def _render_function_call(self, index: int, item: FunctionCallItem) -> list[bytes]:
        empty_item = msgspec.structs.replace(item, status="in_progress", arguments="")
        position = {"item_id": item.id, "output_index": index}
        return [
            self._render_event("output_item.added", output_index=index, item=empty_item),
            self._render_event("function_call_arguments.delta", delta=item.arguments, **position),
            self._render_event(
                "function_call_arguments.done", name=item.name, arguments=item.arguments, **position
            ),
        ]

    def _render_part_event(self, event: str, **fields: object) -> bytes:
        item_id = self._get_message_id()
        return self._render_event(event, item_id=item_id, output_index=0, content_index=0, **fields)

    def _render_event(self, event: str, **fields: object) -> bytes:
        data = {"type": f"response.{event}", "sequence_number": self._event_count, **fields}
        self._event_count += 1
        return b"event: response.%b\ndata: %b\n\n" % (event.encode(), _encode(data))


def create_response(gateway: Gateway, exchange: Exchange) -> None:
    header_program_id = find_header_id(exchange.headers, PROGRAM_ID_HEADERS)
    submit_request(gateway, exchange, HISTORY_SEARCH, partial(_decode_request, header_program_id))


def _decode_request(
    header_program_id: str | None, data: bytes, history: memoryview | None, is_whole: bool
) -> tuple[CompletionRequest, str | None]:
    body = decode_json(_request_decoder, data, "request body")
    previous = decode_response_id(body.previous_response_id) if body.previous_response_id else None
    if previous and header_program_id not in (None, previous.program_id):
        raise build_request_error(
            f"`previous_response_id` belongs to program {previous.program_id!r}, "
            f"but a header names program {header_program_id!r}"
        )
    items = [_encode({"content": body.input})] if isinstance(body.input, str) else body.input
    conversation = Conversation(
        ITEM_FORMAT, restore_history(items, history), detect_separator(data)
    )
    call, preamble_hash = translate_request(body, conversation, previous, is_whole)
    request = CompletionRequest(call, ResponseRenderer(body, preamble_hash), bool(body.stream))
    return request, previous.program_id if previous else body.prompt_cache_key
