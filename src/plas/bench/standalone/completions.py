"""A chat completion request with vLLM's extensions, and its response in vLLM's format."""

import time
from typing import Annotated

import msgspec

from plas.gateway.http.exchange import Exchange
from plas.gateway.sampling import JsonObject, Parameters, TokenCount
from plas.protocol.chat import TOOLS_ROLE, ChatMessage, build_message_segment, decode_tool_calls
from plas.protocol.engines import SIMULATED_MODEL, Dispatch, Finished
from plas.protocol.segments import BYTES_PER_TOKEN, build_namespace_segment

_encode_json = msgspec.json.Encoder().encode


class StreamOptions(msgspec.Struct, frozen=True):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None


class CompletionBody(Parameters, kw_only=True):
    """Other fields are ignored."""

    messages: Annotated[list[ChatMessage], msgspec.Meta(min_length=1)]
    model: str = SIMULATED_MODEL
    tools: list[JsonObject] | None = None
    max_completion_tokens: TokenCount | None = None
    stream: bool | None = None
    stream_options: StreamOptions | None = None
    stream_interval: TokenCount | None = None
    """The least number of tokens in a chunk, except in the first and the last."""
    priority: int = 0
    session_id: str | None = None
    cache_salt: str | None = None

    def get_tools_message(self) -> ChatMessage | None:
        return ChatMessage(TOOLS_ROLE, self.tools) if self.tools else None

    def split_prompt(self) -> tuple[bytes, str]:
        """Return the segments of the whole messages, and the text that the output continues."""
        messages, partial_text = self.messages, ""
        if self.continue_final_message and isinstance(content := messages[-1].content, str):
            messages, partial_text = messages[:-1], content
        if tools_message := self.get_tools_message():
            messages = [tools_message, *messages]
        namespace = build_namespace_segment(self.cache_salt) if self.cache_salt else b""
        return namespace + b"".join(map(build_message_segment, messages)), partial_text


class Completion:
    """The response to one request. A disconnected client makes its methods do nothing."""

    def __init__(self, exchange: Exchange, body: CompletionBody, dispatch: Dispatch) -> None:
        self.dispatch = dispatch
        self.session_id = body.session_id
        self.stream_interval = body.stream_interval
        self.unsent_text = ""
        self.sent_length = 0
        self._exchange = exchange
        self._options = body.stream_options or StreamOptions()
        self._envelope = {
            "id": f"chatcmpl-{dispatch.call_id}",
            "object": "chat.completion.chunk" if dispatch.is_streaming else "chat.completion",
            "created": int(time.time()),
            "model": body.model,
        }
        if dispatch.is_streaming:
            exchange.start_stream()

    def send_text(self) -> None:
        """Stream `unsent_text`."""
        self._exchange.write(self._render_delta({}, None))

    def send_result(self, result: Finished) -> None:
        text = result.text[len(self.dispatch.resumed_text) :]
        usage = self._build_usage(result.decode_tokens)
        usage["prompt_tokens_details"] = self._build_details(result)
        message: JsonObject = {}
        if result.tool_calls:
            message["tool_calls"] = [
                {"index": index, **msgspec.structs.asdict(tool_call)}
                for index, tool_call in enumerate(decode_tool_calls(result.tool_calls))
            ]
        if self.dispatch.is_streaming:
            self.unsent_text = text[self.sent_length :]
            events = self._render_delta(message, result.finish_reason)
            if self._options.include_usage:
                events += self._render_event({"choices": [], "usage": usage})
            self._exchange.end_stream(events + b"data: [DONE]\n\n")
        else:
            message |= {"role": "assistant", "content": text}
            choice = {"index": 0, "message": message, "finish_reason": result.finish_reason}
            fields = {"choices": [choice], "usage": usage}
            self._exchange.respond(200, _encode_json(self._envelope | fields))

    def _build_details(self, result: Finished) -> JsonObject:
        return {"cached_tokens": result.cached_tokens}

    def _render_delta(self, delta: JsonObject, finish_reason: str | None) -> bytes:
        """Return the event that moves `unsent_text` to the client."""
        if not self.sent_length:
            delta["role"] = "assistant"
        self.sent_length += len(self.unsent_text)
        delta["content"], self.unsent_text = self.unsent_text, ""
        fields: JsonObject = {
            "choices": [{"index": 0, "delta": delta, "finish_reason": finish_reason}]
        }
        if self._options.include_usage and self._options.continuous_usage_stats:
            fields["usage"] = self._build_usage(self.sent_length // BYTES_PER_TOKEN)
        return self._render_event(fields)

    def _render_event(self, fields: JsonObject) -> bytes:
        return b"data: %b\n\n" % _encode_json(self._envelope | fields)

    def _build_usage(self, output_tokens: int) -> JsonObject:
        prompt_tokens = self.dispatch.prompt_tokens + self.dispatch.resumed_tokens
        return {
            "prompt_tokens": prompt_tokens,
            "completion_tokens": output_tokens,
            "total_tokens": prompt_tokens + output_tokens,
        }
