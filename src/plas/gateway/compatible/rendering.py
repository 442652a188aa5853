"""What the renderers of all compatible APIs share: turning previews into one consistent stream."""

import secrets
import socket
from abc import ABC, abstractmethod
from typing import Annotated

import msgspec
from msgspec import UNSET, UnsetType

from plas.gateway.compatible.output_parts import OutputPart, list_output_parts
from plas.gateway.compatible.token_stream import TokenStream
from plas.gateway.http.exchange import HttpError
from plas.gateway.prompts import BATCH_TIER
from plas.gateway.sampling import JsonObject
from plas.gateway.tool_call_ids import tag_tool_call_id
from plas.protocol.calls import Admitted, Call, TextDelta
from plas.protocol.chat import ToolCall, decode_tool_calls, is_json, split_refusal
from plas.protocol.engines import REASONING_CHANNEL, REFUSAL_CHANNEL, TEXT_CHANNEL
from plas.protocol.slots import SlotMapCache
from plas.protocol.token_data import decode_token_data

EncodedObject = Annotated[msgspec.Raw, msgspec.Meta(extra_json_schema={"type": "object"})]
"""Encoded, so that its depth inside a response cannot exceed the recursion limit."""

MIN_SHARED_BYTES = 256 << 10

_arguments_decoder = msgspec.json.Decoder(JsonObject)
_PLACEHOLDER = secrets.token_hex()
_ENCODED_PLACEHOLDER = msgspec.json.encode(_PLACEHOLDER)


class DeltaTemplate(msgspec.Struct, gc=False):
    """The `event` that extends the open `channel` at `offset`. Its JSON text replaces each NUL."""

    channel: int
    offset: int
    event: bytes
    event_number: int = 0
    """If not 0, `event` is a format with a `%d` for this."""
    sent_text: bytearray = msgspec.field(default_factory=bytearray)
    """In UTF-8. A list would keep a string per preview, whose cache misses cost more."""
    chunk_socket: socket.socket | None = None
    """The result of `Exchange.get_chunk_socket`."""


class Renderer(ABC):
    """Encodes one response in the format of one API.

    After a failover, previews repeat the output from offset 0. What was sent is compared and
    skipped, and the result supplies whatever the previews missed. The methods that render a stream
    raise the `HttpError` `stream_diverged` if the output contradicts what was sent.
    """

    program_id = ""
    is_inferred = False
    """If true, the IDs of tool calls carry `program_id`."""
    tags_named_ids = True
    """False for a call from before 0.5.0. See `is_named_id`."""
    slot_maps: SlotMapCache | None = None
    """Its model table supplies the index that a response ID of an earlier release contains."""
    _tokens: TokenStream | None = None
    _shared_values: list[bytes] | None = None
    """Set while `render_last_pieces` runs."""
    _channel: int | None = None
    """The channel of the last delta."""

    def __init__(self, is_tier_requested: bool) -> None:
        """`is_tier_requested` is whether the request has a `service_tier`."""
        self._is_tier_requested = is_tier_requested
        self._sent_texts: dict[int, str] = {}
        self._sent_tools: list[tuple[str, str]] = []
        """The server's ID and the name of each tool call that the stream has started."""

    @abstractmethod
    def render_response(self, call: Call) -> bytes: ...

    @abstractmethod
    def render_stream_start(self, call: Admitted | Call) -> bytes: ...

    @abstractmethod
    def render_keep_alive(self) -> bytes: ...

    @abstractmethod
    def render_stream_error(self, error: HttpError) -> bytes: ...

    @abstractmethod
    def _render_tool_start(self, channel: int, tool_call_id: str, name: str) -> bytes: ...

    @abstractmethod
    def _render_delta(self, channel: int, text: str) -> bytes:
        """`_channel` is still that of the previous delta or tool start."""

    @abstractmethod
    def _render_final_events(self, call: Call) -> bytes: ...

    def adopt_translation(self, earlier: "Renderer") -> None:  # noqa: B027
        """Render a call of an earlier release, whose translation has created `earlier`."""

    def encode_stored_id(self, is_diverted: bool = False) -> bytes:
        """Return the `Submit.response_id`."""
        return b""

    def translate_error(self, error: HttpError) -> HttpError:
        return error

    def add_token_preview(self, delta: TextDelta) -> None:
        """Keep the values of a token channel for the next event."""
        self._tokens = self._tokens or TokenStream()
        if not self._tokens.add_preview(delta):
            raise build_divergence_error()

    def add_token_result(self, call: Call) -> None:
        """Call this before the remaining events of the stream of the completed `call`."""
        if call.token_data or self._tokens:
            self._tokens = self._tokens or TokenStream()
            if not self._tokens.add_result(decode_token_data(call.token_data)):
                raise build_divergence_error()

    def render_preview(self, delta: TextDelta) -> bytes:
        channel = delta.channel
        if channel != self._channel and not self._can_switch_channel(channel):
            return b""
        if delta.offset or channel < 0:
            return self._extend_channel(channel, delta.offset, delta.text)
        events = self._start_tool(channel, delta.tool_call_id, delta.tool_name)
        if self._repair_arguments(delta.text) != delta.text:  # The result decides what is sent.
            return events
        return events + self._extend_channel(channel, 0, delta.text)

    def open_template(self) -> DeltaTemplate | None:
        """Let the caller render the next deltas. It must `close_template` before any other call."""
        if (channel := self._channel) is None or self._tokens is not None:
            return None
        event = self._render_delta(channel, _PLACEHOLDER).replace(_ENCODED_PLACEHOLDER, b"\0")
        return DeltaTemplate(channel, len(self._sent_texts[channel]), event)

    def close_template(self, template: DeltaTemplate) -> None:
        self._sent_texts[template.channel] += template.sent_text.decode()

    def render_stream_end(self, call: Call) -> bytes:
        """Render the unsent output of the completed `call`, and the events that end a stream."""
        content, refusal = split_refusal(call.text, call.details)
        texts = {REASONING_CHANNEL: call.reasoning, TEXT_CHANNEL: content, REFUSAL_CHANNEL: refusal}
        tools = []
        for index, tool_call in enumerate(decode_tool_calls(call.tool_calls)):
            texts[index] = self._repair_arguments(tool_call.function.arguments)
            tools.append((tool_call.id, tool_call.function.name))
        if tools[: len(self._sent_tools)] != self._sent_tools:
            raise build_divergence_error()
        for channel, sent_text in self._sent_texts.items():
            if not texts[channel].startswith(sent_text):
                raise build_divergence_error()
        parts = list_output_parts(call, len(tools))
        events = [self._complete_open_part(parts, texts)]
        for channel, offset, text in parts:
            if channel < 0:
                events.append(self._extend_channel(channel, offset, text))
            elif channel >= len(self._sent_tools):
                events.append(self._start_tool(channel, *tools[channel]))
                events.append(self._extend_channel(channel, 0, texts[channel]))
            elif late_text := texts[channel][len(self._sent_texts[channel]) :]:
                events.append(self._render_late_arguments(channel, late_text))
        return b"".join(events) + self._render_final_events(call)

    def render_last_pieces(self, call: Call) -> list[bytes]:
        """Return `render_stream_end` in pieces, so that events share their large values."""
        shared_values: list[bytes] = []
        self._shared_values = shared_values
        try:
            pieces = self.render_stream_end(call).split(_ENCODED_PLACEHOLDER)
        finally:
            self._shared_values = None
        pieces[1::2] = [shared_values[int(index)] for index in pieces[1::2]]
        return pieces

    def _share_values(self, values: list[msgspec.Raw]) -> list[msgspec.Raw]:
        """Return what stands for `values` in the events that end a stream."""
        if self._shared_values is None or sum(map(len, values)) < MIN_SHARED_BYTES:
            return values
        self._shared_values.append(b",".join(values))
        index = b"%d" % (len(self._shared_values) - 1)
        return [msgspec.Raw(_ENCODED_PLACEHOLDER + index + _ENCODED_PLACEHOLDER)]

    def _complete_open_part(self, parts: list[OutputPart], texts: dict[int, str]) -> bytes:
        """It precedes the rest of earlier parts, which the previews can have missed."""
        if (channel := self._channel) is None:
            return b""
        if channel >= 0:
            return self._extend_channel(channel, 0, texts[channel])
        sent_length = len(self._sent_texts[channel])
        *_, part = (part for part in parts if part.channel == channel and part.offset < sent_length)
        return self._extend_channel(*part)

    def _get_service_tier(
        self, call: Admitted | Call, interactive_name: str = "default", batch_name: str = BATCH_TIER
    ) -> str | UnsetType:
        """Return the class of the call's program, unless it is the default and not requested."""
        if call.is_batch:
            return batch_name
        return interactive_name if self._is_tier_requested else UNSET

    def _repair_arguments(self, arguments: str) -> str:
        """Return what the stream sends for a tool call's whole `arguments`.

        If it returns a prefix unchanged, it must return all that starts with it unchanged.
        """
        return arguments

    def _render_late_arguments(self, channel: int, text: str) -> bytes:
        """Render the rest of arguments that were complete JSON when their tool call was closed."""
        if text.strip(" \t\r\n"):
            raise build_divergence_error()
        return b""

    def _decode_tool_calls(self, call: Call) -> list[ToolCall]:
        """Return the tool calls of `call` with the IDs that the client gets."""
        tool_calls = decode_tool_calls(call.tool_calls)
        for tool_call in tool_calls:
            tool_call.id = self._tag_tool_call_id(tool_call.id, tool_call.function.name)
        return tool_calls

    def _tag_tool_call_id(self, server_id: str, name: str) -> str:
        if not self.is_inferred:
            return server_id
        return tag_tool_call_id(self.program_id, server_id, name if self.tags_named_ids else "")

    def _can_switch_channel(self, channel: int) -> bool:
        """Clients take a switch for the end of a tool call, so its arguments must be complete."""
        if channel >= 0 and channel != len(self._sent_tools):
            return False
        previous = self._channel
        return previous is None or previous < 0 or is_json(self._sent_texts[previous])

    def _start_tool(self, channel: int, tool_call_id: str, name: str) -> bytes:
        if channel < len(self._sent_tools):
            if self._sent_tools[channel] != (tool_call_id, name):
                raise build_divergence_error()
            return b""
        events = self._render_tool_start(channel, self._tag_tool_call_id(tool_call_id, name), name)
        self._sent_tools.append((tool_call_id, name))
        self._channel, self._sent_texts[channel] = channel, ""
        return events

    def _extend_channel(self, channel: int, offset: int, text: str) -> bytes:
        sent_text = self._sent_texts.get(channel, "")
        if overlap := len(sent_text) - offset:
            if overlap < 0:
                return b""
            if not sent_text.startswith(text[:overlap], offset):
                raise build_divergence_error()
            text = text[overlap:]
        if not text:
            return b""
        self._sent_texts[channel] = sent_text + text
        events = self._render_delta(channel, text)
        self._channel = channel
        return events


def encode_arguments_object(arguments: str) -> bytes:
    data = arguments.encode() or b"{}"
    try:
        _arguments_decoder.decode(data)
    except (msgspec.DecodeError, RecursionError):
        # The API needs an object. The client's validation tells the model what went wrong.
        return msgspec.json.encode({"invalid_json": arguments})
    return data


def build_divergence_error() -> HttpError:
    return HttpError(
        503,
        "stream_diverged",
        "a failure lost output that this stream had already sent; discard the streamed output and "
        "resubmit the request",
    )
