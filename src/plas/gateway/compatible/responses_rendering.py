"""Results and streams in the format of the OpenAI Responses API."""

import time

import msgspec

from plas.gateway.compatible.custom_tools import (
    InputReader,
    decode_custom_input,
    is_input_unterminated,
)
from plas.gateway.compatible.delivery import build_call_error
from plas.gateway.compatible.errors import StreamedError, build_openai_detail, is_context_overflow
from plas.gateway.compatible.output_parts import OutputPart, list_output_parts
from plas.gateway.compatible.rendering import (
    DeltaTemplate,
    Renderer,
    build_divergence_error,
    encode_arguments_object,
)
from plas.gateway.compatible.requests import ParentCall
from plas.gateway.compatible.responses_bodies import (
    CustomToolCallItem,
    FunctionCallItem,
    InputTokensDetails,
    MessageItem,
    OutputItem,
    OutputText,
    OutputTokensDetails,
    ReasoningItem,
    ReasoningText,
    Refusal,
    RequestEcho,
    Response,
    ResponseUsage,
    Status,
    ToolCallItem,
    ToolSearchCallItem,
)
from plas.gateway.compatible.responses_chain import (
    ResponseId,
    build_previous_response_error,
)
from plas.gateway.compatible.responses_tools import TOOL_SEARCH
from plas.gateway.compatible.token_stream import SentLogprobs
from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import HttpError
from plas.protocol.calls import Admitted, Call
from plas.protocol.chat import (
    decode_details,
    decode_tool_calls,
    get_token_count,
    is_json,
)
from plas.protocol.engines import LOGPROBS_CHANNEL, REASONING_CHANNEL, REFUSAL_CHANNEL, TEXT_CHANNEL
from plas.protocol.token_data import decode_token_data

MAX_ECHO_BYTES = 1 << 20

_INCOMPLETE_REASONS: dict[str | None, str] = {
    "length": "max_output_tokens",
    "content_filter": "content_filter",
}
_MISSING_PARENT_CODES = ("unknown_dependency", "program_not_found", "call_not_found")
_DELTA_EVENT = (
    b'event: response.%b.delta\ndata: {"type":"response.%b.delta","sequence_number":%d,'
    b'"item_id":%b,"output_index":%d,"delta":%b%b}\n\n'
)
_DELTA_FORMATS = {
    MessageItem: (b"output_text", b',"content_index":0'),
    ReasoningItem: (b"reasoning_text", b',"content_index":0'),
    FunctionCallItem: (b"function_call_arguments", b""),
    CustomToolCallItem: (b"custom_tool_call_input", b""),
}
"""The name and the further fields of the delta events of each type of item."""
_REFUSAL_DELTA_FORMAT = (b"refusal", b',"content_index":0')
_PART_TYPES = {TEXT_CHANNEL: OutputText, REASONING_CHANNEL: ReasoningText, REFUSAL_CHANNEL: Refusal}

_encode = msgspec.json.Encoder().encode
_decode_stored_id = msgspec.msgpack.Decoder(tuple[ResponseId, bytes]).decode
_decode_echo = msgspec.json.Decoder(RequestEcho).decode


class ResponseRenderer(Renderer):
    def __init__(
        self, model: str, echo: RequestEcho, response_id: ResponseId, is_streaming: bool = False
    ) -> None:
        super().__init__(echo.is_tier_requested)
        self.response_id = response_id
        self._echo = echo
        self._response = Response(
            "",
            int(time.time()),
            model,
            echo.previous_response_id,
            echo.parallel_tool_calls,
            echo.tool_choice,
        )
        self._translated_tools = echo.translated_tools
        self._is_streaming = is_streaming
        self._event_count = 0
        self._item_indexes: dict[int, int] = {}
        """The index of the last output item of each channel."""
        self._input_readers: dict[int, InputReader] = {}
        self._verbatim_channels: set[int] = set()
        """The custom tool calls whose input is their whole arguments."""
        self._logprobs = SentLogprobs()
        """Those that the deltas of the last message have had."""
        self._item_offset = 0
        """Where the last item starts in the text of its channel."""

    def render_response(self, call: Call) -> bytes:
        self._identify_response(call)
        status, output = self._complete_response(call), self._response.output
        tool_calls = self._decode_tool_calls(call)
        parts = list_output_parts(call, len(tool_calls))
        if not (call.text or tool_calls):
            parts.append(OutputPart(TEXT_CHANNEL))
        self._verbatim_channels = self._find_cut_inputs(call)
        for channel, _, text in parts:
            item: OutputItem
            if channel >= 0:
                function = tool_calls[channel].function
                item = self._build_tool_item(channel, tool_calls[channel].id, function.name)
                self._complete_tool_item(channel, item, function.arguments)
            elif channel == REASONING_CHANNEL:
                item = ReasoningItem(
                    self._build_item_id(channel), "completed", [ReasoningText(text)]
                )
            else:
                content = Refusal(text) if channel == REFUSAL_CHANNEL else OutputText(text, [])
                item = MessageItem(self._build_item_id(channel), "completed", [content])
            self._item_indexes[channel] = len(output)
            output.append(item)
        self._assign_logprobs(call)
        if not call.tool_calls:
            output[-1].status = status
        return _encode(self._response)

    def render_status(self, call: Call) -> bytes:
        """Render `call`, which has not completed, without any output."""
        self._identify_response(call)
        if call.status in ("failed", "cancelled"):
            self._response.status = call.status
        if call.status == "failed":
            self._response.error = _describe_failure(build_call_error(call))
        return _encode(self._response)

    def render_stream_start(self, call: Admitted | Call) -> bytes:
        self._identify_response(call)
        return self._render_event("created", response=self._response) + self.render_keep_alive()

    def open_template(self) -> DeltaTemplate | None:
        items, event_number = self._response.output, self._event_count
        if items and isinstance(items[-1], CustomToolCallItem | ToolSearchCallItem):
            return None
        if (template := super().open_template()) is not None:
            event = template.event.replace(b"%", b"%%")
            template.event = event.replace(b":%d," % event_number, b":%d,", 1)
            template.event_number = self._event_count = event_number
        return template

    def close_template(self, template: DeltaTemplate) -> None:
        super().close_template(template)
        self._event_count = template.event_number

    def render_stream_end(self, call: Call) -> bytes:
        self._verbatim_channels = self._find_cut_inputs(call)
        if not self._verbatim_channels.isdisjoint(self._input_readers):
            raise build_divergence_error()
        return super().render_stream_end(call)

    def render_keep_alive(self) -> bytes:
        # This is not a comment, because Codex measures its idle timeout between events.
        if self._channel is None:
            return self._render_event("in_progress", response=self._response)
        # At `in_progress`, the JavaScript SDK would replace the output that it has accumulated.
        return self._render_delta_event(self._channel, "")

    def render_stream_error(self, error: HttpError) -> bytes:
        events = b""
        if not self._event_count:  # SDKs require this as the first event.
            self._response.id = self.response_id.encode()
            events = self._render_event("created", response=self._response)
        self._response.status, self._response.output = "failed", []
        self._response.error = _describe_failure(error)
        return events + self._render_event("failed", response=self._response)

    def adopt_translation(self, earlier: Renderer) -> None:
        assert isinstance(earlier, ResponseRenderer)
        self.response_id, self._translated_tools = earlier.response_id, earlier._translated_tools

    def encode_stored_id(self, is_diverted: bool = False) -> bytes:
        self.response_id.is_diverted = is_diverted
        echo = _encode(self._echo) if self.response_id.is_stored else b""
        if len(echo) > MAX_ECHO_BYTES:
            message = f"`tool_choice` and the names of the tools exceed {MAX_ECHO_BYTES} bytes"
            raise build_request_error(message)
        return msgspec.msgpack.encode((self.response_id, echo))

    def translate_error(self, error: HttpError) -> HttpError:
        if self._is_streaming and is_context_overflow(error):
            # Some versions of Codex recognize an overflow only by this event.
            return StreamedError(error, self.render_stream_error(error))
        if error.code in _MISSING_PARENT_CODES and self._response.previous_response_id:
            return build_previous_response_error(error.message)
        return error

    def _render_tool_start(self, channel: int, tool_call_id: str, name: str) -> bytes:
        return self._add_item(channel, self._build_tool_item(channel, tool_call_id, name))

    def _render_delta(self, channel: int, text: str) -> bytes:
        events = b""
        if channel != self._channel and channel < 0:
            events = self._add_text_item(channel, len(self._sent_texts[channel]) - len(text))
        item = self._response.output[self._item_indexes[channel]]
        if type(item) is CustomToolCallItem and channel not in self._verbatim_channels:
            reader = self._input_readers.setdefault(channel, InputReader())
            if not (text := reader.read_new_input(self._sent_texts[channel])):
                return b""
        return events + self._render_delta_event(channel, text)

    def _render_late_arguments(self, channel: int, text: str) -> bytes:
        events = super()._render_late_arguments(channel, text)
        item = self._response.output[self._item_indexes[channel]]
        assert isinstance(item, ToolCallItem)
        self._complete_tool_item(channel, item, self._sent_texts[channel] + text)
        return events

    def _render_delta_event(self, channel: int, text: str) -> bytes:
        index, is_refusal = self._item_indexes[channel], channel == REFUSAL_CHANNEL
        item = self._response.output[index]
        if isinstance(item, ToolSearchCallItem):  # The API has no delta event for it.
            return b": keep-alive\n\n"
        name, fields = _REFUSAL_DELTA_FORMAT if is_refusal else _DELTA_FORMATS[type(item)]
        if channel == TEXT_CHANNEL:
            logprobs = self._tokens.take_values(LOGPROBS_CHANNEL) if self._tokens else []
            self._logprobs.add_array(encoded_logprobs := _encode(logprobs))
            fields += b',"logprobs":%b' % encoded_logprobs
        values = (name, name, self._event_count, _encode(item.id), index, _encode(text), fields)
        self._event_count += 1
        return _DELTA_EVENT % values

    def _render_final_events(self, call: Call) -> bytes:
        events = b""
        if not call.text and not call.tool_calls:
            events = self._add_text_item(TEXT_CHANNEL, 0)
            self._channel, self._sent_texts[TEXT_CHANNEL] = TEXT_CHANNEL, ""
        has_logprobs = self._tokens and self._tokens.has_unsent_values(LOGPROBS_CHANNEL)
        if has_logprobs and self._channel == TEXT_CHANNEL:
            events += self._render_delta_event(TEXT_CHANNEL, "")
        if (
            self.response_id.is_stored
            and self.response_id.recovery_version != call.recovery_version
        ):
            self._identify_response(call)  # The stream has spanned a recovery, and has this output.
        status = self._complete_response(call)
        events += self._finish_item("completed" if call.tool_calls else status)
        self._assign_logprobs(call)
        return events + self._render_event(status, response=self._response)

    def _assign_logprobs(self, call: Call) -> None:
        """As on servers, one message has those of all tokens, also of reasoning and tool calls."""
        logprobs = self._share_values(decode_token_data(call.token_data).logprobs)
        for item in self._response.output:
            if isinstance(item, MessageItem) and isinstance(item.content[0], OutputText):
                item.content[0].logprobs, logprobs = logprobs or msgspec.UNSET, []

    def _add_text_item(self, channel: int, offset: int) -> bytes:
        item_id, is_text = self._build_item_id(channel), channel != REASONING_CHANNEL
        item = (MessageItem if is_text else ReasoningItem)(item_id, "in_progress", [])
        events = self._add_item(channel, item)
        self._item_offset = offset
        part = _PART_TYPES[channel]("")
        return events + self._render_item_event("content_part.added", content_index=0, part=part)

    def _add_item(self, channel: int, item: OutputItem) -> bytes:
        events = self._finish_item("completed")
        index = self._item_indexes[channel] = len(self._response.output)
        self._response.output.append(item)
        return events + self._render_event("output_item.added", output_index=index, item=item)

    def _finish_item(self, status: Status) -> bytes:
        """Fill in the last item, if there is one, and render the events that end it."""
        if self._channel is None:
            return b""
        index = len(self._response.output) - 1
        item, text = self._response.output[index], self._sent_texts[self._channel]
        render, events = self._render_item_event, b""
        if isinstance(item, ToolCallItem):
            self._complete_tool_item(self._channel, item, text)
            if isinstance(item, CustomToolCallItem):
                reader = self._input_readers.get(self._channel, InputReader())
                is_verbatim = self._channel in self._verbatim_channels
                remainder = "" if is_verbatim else reader.read_remaining_input(text)
                events = self._render_delta_event(self._channel, remainder) if remainder else b""
                events += render("custom_tool_call_input.done", input=item.input)
            elif isinstance(item, FunctionCallItem):
                events = render("function_call_arguments.done", name=item.name, arguments=text)
        else:
            item.status, text = status, text[self._item_offset :]
            if isinstance(item, MessageItem) and self._channel == REFUSAL_CHANNEL:
                item.content = [Refusal(text)]
                events = render("refusal.done", content_index=0, refusal=text)
            elif isinstance(item, MessageItem):
                logprobs = self._share_values(self._logprobs.take_values())
                item.content = [OutputText(text, [], logprobs or msgspec.UNSET)]
                events = render("output_text.done", content_index=0, text=text, logprobs=logprobs)
            else:
                item.content = [ReasoningText(text)]
                events = render("reasoning_text.done", content_index=0, text=text)
            events += render("content_part.done", content_index=0, part=item.content[0])
        return events + self._render_event("output_item.done", output_index=index, item=item)

    def _identify_response(self, call: Admitted | Call) -> None:
        if call.response_id:
            self.response_id = _decode_stored_id(call.response_id)[0]
        elif self.slot_maps is not None:
            table = self.slot_maps.current.model_table
            self.response_id.model_index = table.get_model_index(call.model)
        response_id = self.response_id
        response_id.program_id, response_id.is_inferred = self.program_id, self.is_inferred
        response_id.call_id = call.call_id
        response_id.recovery_version = call.recovery_version if response_id.is_stored else 0
        self._response.id, self._response.created_at = response_id.encode(), call.created_unix_s
        self._response.model = call.model or self._response.model
        self._response.service_tier = self._get_service_tier(call)

    def _build_item_id(self, channel: int) -> str:
        is_reasoning = channel == REASONING_CHANNEL
        prefix = "rs" if is_reasoning else "msg"
        prefix_channels = {channel} if is_reasoning else {TEXT_CHANNEL, REFUSAL_CHANNEL}
        index = len(self._response.output) if self._item_indexes.keys() & prefix_channels else 0
        if self.response_id.is_stored:
            return self.response_id.encode_item_id(prefix, index)
        return f"{prefix}_{self.response_id.call_id}" + (f"_{index}" if index else "")

    def _build_tool_item(self, index: int, tool_call_id: str, name: str) -> ToolCallItem:
        namespace, name, tool_type = self._translated_tools.get(name, (None, name, "function"))
        is_custom = tool_type == "custom"
        item_type, prefix = (CustomToolCallItem, "ctc") if is_custom else (FunctionCallItem, "fc")
        item_id = f"{prefix}_{tool_call_id}"
        if self.response_id.is_stored:
            item_id = self.response_id.encode_item_id(prefix, index)
        if tool_type == TOOL_SEARCH:
            return ToolSearchCallItem(item_id, "in_progress", tool_call_id, msgspec.Raw(b"{}"))
        return item_type(item_id, "in_progress", tool_call_id, name, "", namespace or msgspec.UNSET)

    def _find_cut_inputs(self, call: Call) -> set[int]:
        """The start of an input can look valid, so only an `incomplete` item may consist of it."""
        tool_calls = decode_tool_calls(call.tool_calls) if self._translated_tools else []
        end = -1 if call.finish_reason in _INCOMPLETE_REASONS else None
        return {
            index
            for index, tool_call in enumerate(tool_calls[:end])
            if self._translated_tools.get(tool_call.function.name, ("",))[-1] == "custom"
            and is_input_unterminated(tool_call.function.arguments)
        }

    def _complete_tool_item(self, channel: int, item: ToolCallItem, arguments: str) -> None:
        item.status = "completed" if is_json(arguments) else "incomplete"
        if isinstance(item, CustomToolCallItem):
            is_verbatim = channel in self._verbatim_channels
            item.input = arguments if is_verbatim else decode_custom_input(arguments)
        elif isinstance(item, ToolSearchCallItem):
            # A line break is only whitespace in JSON, but would end the data of an event.
            data = encode_arguments_object(arguments).translate(None, b"\r\n")
            item.arguments = msgspec.Raw(data)
        else:
            item.arguments = arguments

    def _complete_response(self, call: Call) -> Status:
        response = self._response
        reason = _INCOMPLETE_REASONS.get(call.finish_reason)
        status: Status = "incomplete" if reason else "completed"
        response.status, response.model = status, call.model or response.model
        if reason:
            response.incomplete_details = {"reason": reason}
        details = decode_details(call.details, call.cached_tokens).completion_tokens_details
        response.usage = ResponseUsage(
            call.prompt_tokens,
            InputTokensDetails(call.cached_tokens),
            call.output_tokens,
            OutputTokensDetails(get_token_count(details, "reasoning_tokens") or 0),
            call.prompt_tokens + call.output_tokens,
        )
        return status

    def _render_item_event(self, event: str, **fields: object) -> bytes:
        output = self._response.output
        return self._render_event(
            event, item_id=output[-1].id, output_index=len(output) - 1, **fields
        )

    def _render_event(self, event: str, **fields: object) -> bytes:
        data = {"type": f"response.{event}", "sequence_number": self._event_count, **fields}
        self._event_count += 1
        return b"event: response.%b\ndata: %b\n\n" % (event.encode(), _encode(data))


def _describe_failure(error: HttpError) -> dict[str, str]:
    if is_context_overflow(error):
        detail = build_openai_detail(error)
        return {"code": detail.code, "message": detail.message}
    # The API has a fixed set of codes, and clients retry `server_error`.
    code = "invalid_prompt" if error.code == "invalid_request" else "server_error"
    return {"code": code, "message": f"{error.code}: {error.message}"}


def render_stored_response(location: ParentCall, call: Call) -> bytes | None:
    """Return the response of `call` in its present state, or None if it lacks a `RequestEcho`."""
    response_id, echo = _decode_stored_id(call.response_id) if call.response_id else (None, b"")
    if not (response_id and echo):
        return None
    renderer = ResponseRenderer(call.model, _decode_echo(echo), response_id)
    renderer.program_id, renderer.is_inferred = location.program_id, location.is_inferred
    is_completed = call.status == "completed"
    return renderer.render_response(call) if is_completed else renderer.render_status(call)
