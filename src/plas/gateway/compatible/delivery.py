"""Delivers the result of a call of a compatible API, whole or as a stream.

A response starts as late as its client allows, so that a failure still has its HTTP status. A
client that leaves and repeats its request joins the call, which keeps its wait clock. See
journal/gateway-delivery.md.
"""

import re
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec

from plas.gateway.compatible.rendering import DeltaTemplate, Renderer
from plas.gateway.compatible.volatility import RetainedBody
from plas.gateway.context import Gateway
from plas.gateway.errors import build_unavailable_error
from plas.gateway.http.exchange import FETCH_TIMEOUT_S, Exchange, HttpError
from plas.gateway.pending import Operation
from plas.gateway.tracing import record_call
from plas.protocol import calls
from plas.protocol.calls import Admitted, Call
from plas.protocol.engines import (
    CONTEXT_OVERFLOW_PREFIX,
    LOGPROBS_CHANNEL,
    UNLISTED_VARIANT_CAUSE,
)
from plas.protocol.routing import get_public_id
from plas.protocol.segments import find_context_overflow

REDIRECT_AFTER_S = FETCH_TIMEOUT_S - 20
REDIRECT_DELAY_S = 1.0
"""The shard must learn that a call has no waiter before the redirected request can join it."""
MAX_CLIENT_TIMEOUT_S = 86_400.0
CLIENT_TIMEOUT_ERROR_S = 1.0
"""The JavaScript SDKs truncate the timeout that they state to whole seconds."""

_encode_json = msgspec.json.Encoder().encode
_OUTAGE_CAUSES = (calls.PROMPT_LOST_CAUSE, calls.ABANDONED_CAUSE, calls.OUTPUT_LOST_CAUSE)
_CLIENT_ERROR_STATUSES = (400, 413, 415, 422)
"""A server's other 4xx statuses, such as 401 and 404, are not caused by the client's request."""
# The scheduler has already retried whatever a retry could fix.
_NO_RETRY = b"x-should-retry: false\r\n"
# The wording of vLLM, SGLang and llama.cpp.
_search_context_tokens = re.compile(
    r"(?:context (?:length|size)|maximum (?:model|allowed) length)\D{1,8}(\d{1,9})"
).search
_find_prompt_tokens = re.compile(r"(\d{1,9}) (?:input )?tokens|\(length (\d{1,9})\)").findall


class Completion(Operation):
    __slots__ = (
        "_admitted",
        "_body",
        "_created_unix_s",
        "_exchange",
        "_gateway",
        "_has_generated_id",
        "_has_sent_events",
        "_id_headers",
        "_renderer",
        "_silence_slot",
        "_skips_previews",
        "_template",
    )

    def __init__(
        self,
        gateway: Gateway,
        exchange: Exchange,
        renderer: Renderer,
        body: RetainedBody | None = None,
        has_generated_id: bool = False,
    ) -> None:
        """`body` is kept only if the call is volatile."""
        self._body = body
        self._has_generated_id = has_generated_id
        self._gateway = gateway
        self._exchange = exchange
        self._renderer = renderer
        self._id_headers = b""
        self._has_sent_events = self._skips_previews = False
        self._created_unix_s = int(time.time())
        self._admitted: Admitted | None = None
        self._silence_slot: set[Callable[[], None]] | None = None
        self._template: DeltaTemplate | None = None

    def handle_reply(self, reply: calls.AnyReply) -> None:
        assert isinstance(reply, calls.CallState)
        call = reply.call
        record_call(self._exchange, call)
        self._cancel_timer()
        if not self._id_headers:
            self._identify_call(reply.program_id, call.call_id)
        if call.status == "completed":
            self._set_creation_time(call)
            self._deliver_result(call)
        elif call.error in _OUTAGE_CAUSES and self._has_generated_id:
            message = f"call {call.call_id!r} was cancelled during an outage; repeat the request"
            self.handle_error(build_unavailable_error("call_cancelled", message))
        else:
            self.handle_error(build_call_error(call))

    def handle_progress(self, reply: Admitted | calls.TextDelta) -> None:
        if self._admitted is None and isinstance(reply, Admitted):
            self._admitted = reply
            self._exchange.model, self._exchange.token_counts = reply.model, (reply.prompt_tokens,)
            self._set_creation_time(reply)
            if not reply.is_volatile:
                self._body = None
            self._identify_call(reply.program_id, reply.call_id)
            if (timeout_s := self._choose_start_timeout_s()) is not None:
                self._set_timer(self._exchange.started_at + timeout_s - time.monotonic())

    def handle_error(self, error: HttpError) -> None:
        self._cancel_timer()
        if isinstance(self.request, calls.Submit | calls.GetCall) and not self._id_headers:
            self._identify_call("", self.request.call_id)
        # An SDK, which states its timeout, gets a server's rejection as the server gives it.
        if self._admitted is None or not self._exchange.get_client_timeout_s():
            error = self._renderer.translate_error(error)
        error.headers += self._id_headers
        self._gateway.send_error(self._exchange, error)

    def encode_whole_prompt(self) -> bytes | None:
        return self._body.encode_prompt() if self._body else None

    def shrink_body(self, has_output: bool) -> int:
        return self._body.shrink(has_output) if self._body else 0

    def get_exchange(self) -> Exchange:
        return self._exchange

    def has_started_response(self) -> bool:
        return self._exchange.status != 0

    def get_admission_timeout_s(self) -> float:
        return self._exchange.started_at + self._choose_admission_timeout_s() - time.monotonic()

    def handle_disconnect(self) -> None:
        self._cancel_timer()
        self._gateway.owners.cancel(self)

    def _choose_admission_timeout_s(self) -> float:
        """The response also needs the call's whole output, which gets the other half."""
        timeout_s = self._exchange.get_client_timeout_s()
        return min((timeout_s if timeout_s > 0 else FETCH_TIMEOUT_S) / 2, REDIRECT_AFTER_S)

    def _choose_start_timeout_s(self) -> float | None:
        """Return the time from the request to the first `_end_silence`, or None for never."""
        return REDIRECT_AFTER_S if self._needs_redirect() else self._find_expiry_s()

    def _find_expiry_s(self) -> float | None:
        """Return when the client of a call without an ID has left, even if no close arrives."""
        timeout_s = self._exchange.get_client_timeout_s()
        is_known = self._has_generated_id and 0 < timeout_s < MAX_CLIENT_TIMEOUT_S
        return timeout_s + CLIENT_TIMEOUT_ERROR_S if is_known else None

    def _needs_redirect(self) -> bool:
        expiry_s = self._find_expiry_s()
        return self._exchange.is_from_fetch() and (expiry_s is None or expiry_s > REDIRECT_AFTER_S)

    def _end_silence(self) -> None:
        """Redirect `fetch` to the same path, which resets its own timeout but not its caller's."""
        self._gateway.owners.cancel(self)
        if not self._needs_redirect():
            message = "the timeout that the request states has passed; repeat it to join its call"
            self.handle_error(build_unavailable_error("client_timeout", message))
            return
        headers = b"Location: ?\r\n" + self._id_headers
        redirect = partial(self._exchange.respond, 307, b"", headers=headers)
        self._gateway.timers.add(redirect, REDIRECT_DELAY_S)

    def _set_timer(self, delay_s: float) -> None:
        self._silence_slot = self._gateway.timers.add(self._end_silence, max(delay_s, 0.0))

    def _cancel_timer(self) -> None:
        if self._silence_slot is not None:
            self._silence_slot.discard(self._end_silence)

    def _deliver_result(self, call: Call) -> None:
        body = self._renderer.render_response(call)
        self._exchange.respond(200, body, headers=self._id_headers)

    def _set_creation_time(self, call: Admitted | Call) -> None:
        """A call of an earlier release has no stored time, so it gets that of the request."""
        call.created_unix_s = call.created_unix_s or self._created_unix_s

    def _identify_call(self, program_id: str, call_id: str) -> None:
        """An empty `program_id` stands for that of the request."""
        assert isinstance(self.request, calls.Request)
        program_id = get_public_id(program_id or self.request.program_id)
        self._renderer.program_id = program_id
        self._id_headers = f"X-Program-Id: {program_id}\r\nX-Call-Id: {call_id}\r\n".encode()


class StreamedCompletion(Completion):
    """The stream starts with its first output or after a timeout. Earlier errors are statuses."""

    __slots__ = ()

    def handle_text(self, channel: int, offset: int, text: str) -> None:
        """This runs nine times a second for every stream, so it touches few objects."""
        template = self._template
        if template is None or offset != template.offset or channel != template.channel:
            self.handle_progress(calls.TextDelta(0, offset, text, channel))
            return
        template.offset += len(text)
        template.sent_text += text.encode()
        event = template.event
        if template.event_number:
            event %= template.event_number
            template.event_number += 1
        event = event.replace(b"\0", _encode_json(text))
        if (chunk_socket := template.chunk_socket) is None:
            self._exchange.write(event)
            template.chunk_socket = self._exchange.get_chunk_socket()
            return
        chunk = b"%x\r\n%b\r\n" % (len(event), event)
        try:
            sent_bytes = chunk_socket.send(chunk)
        except OSError:
            sent_bytes = 0
        if sent_bytes < len(chunk):  # The transport buffers the rest, or meets the error.
            template.chunk_socket = None
            self._exchange.write_framed(chunk[sent_bytes:])

    def handle_progress(self, reply: Admitted | calls.TextDelta) -> None:
        self._close_template()
        if isinstance(reply, Admitted):
            super().handle_progress(reply)
        elif self._skips_previews or (
            reply.channel == LOGPROBS_CHANNEL and self._exchange.is_congested()
        ):
            self._skips_previews = True  # The result supplies the rest.
        elif reply.channel <= LOGPROBS_CHANNEL:
            self._renderer.add_token_preview(reply)
        elif self._admitted is not None:
            if not self._has_sent_events:
                self._start_stream(self._admitted)
                self._cancel_timer()
                self._set_timer(self._gateway.config.gateway.keep_alive_interval_s)
            if events := self._renderer.render_preview(reply):
                self._exchange.write(events)
                self._open_template()

    def handle_error(self, error: HttpError) -> None:
        if self._exchange.status:
            self._close_template()
            self._cancel_timer()
            self._exchange.end_stream(self._renderer.render_stream_error(error))
        else:
            super().handle_error(error)

    def _choose_admission_timeout_s(self) -> float:
        return self._choose_start_timeout_s()

    def _choose_start_timeout_s(self) -> float:
        """A client whose timeout is unknown gets no longer silence than between keep-alives."""
        settings = self._gateway.config.gateway
        timeout_s = max(settings.keep_alive_interval_s, self._exchange.get_client_timeout_s() / 2)
        return min(timeout_s, settings.response_start_timeout_s)

    def _end_silence(self) -> None:
        if self._has_sent_events:
            self._close_template()
            self._exchange.write(self._renderer.render_keep_alive())
        else:
            assert self._admitted is not None
            self._start_stream(self._admitted)
            self._exchange.write(b"")
        self._set_timer(self._gateway.config.gateway.keep_alive_interval_s)

    def _deliver_result(self, call: Call) -> None:
        self._close_template()
        self._renderer.add_token_result(call)
        if not self._has_sent_events:
            self._start_stream(call)
        *pieces, last_piece = self._renderer.render_last_pieces(call)
        for piece in pieces:
            self._exchange.write(piece)
        self._exchange.end_stream(last_piece)

    def _open_template(self) -> None:
        self._template = template = self._renderer.open_template()
        if template is not None:
            template.chunk_socket = self._exchange.get_chunk_socket()

    def _close_template(self) -> None:
        if (template := self._template) is not None:
            self._template = None
            self._renderer.close_template(template)

    def _start_stream(self, call: Admitted | Call) -> None:
        events, self._has_sent_events = self._renderer.render_stream_start(call), True
        if self._exchange.status:  # A `ParentRead` has sent the headers.
            self._exchange.write(events)
        else:
            self._exchange.start_stream(self._id_headers, events)


class ParentRead(StreamedCompletion):
    """A read of a parent's state or prompt, which precedes the submission of its child.

    While the parent runs, a stream gets comments, since its first event needs the admitted call.
    """

    __slots__ = ("child_ids", "is_streaming", "on_reply")
    child_ids: tuple[str, str]
    """Of the child's program and call. The first is empty if a successor can admit the call."""
    is_streaming: bool
    on_reply: Callable[[Any], None]

    def handle_reply(self, reply: calls.AnyReply) -> None:
        self._cancel_timer()
        self.on_reply(reply)

    def handle_progress(self, reply: Admitted | calls.TextDelta) -> None:
        if self.is_streaming and self._silence_slot is None:
            start_at = self._exchange.started_at + self._choose_start_timeout_s()
            self._set_timer(start_at - time.monotonic())

    def _end_silence(self) -> None:
        if not self._exchange.status:
            program_id, call_id = self.child_ids
            headers = f"X-Call-Id: {call_id}\r\n"
            if program_id:
                headers += f"X-Program-Id: {program_id}\r\n"
            self._exchange.start_stream(headers.encode())
        self._exchange.write(b": keep-alive\n\n")
        self._set_timer(self._gateway.config.gateway.keep_alive_interval_s)

    def _identify_call(self, program_id: str, call_id: str) -> None:
        """The IDs of the request are those of the parent."""


def _describe_overflow(cause: str) -> str:
    """Start a server's message with the wording that agents parse, if it states the context."""
    if " tokens > " in cause or not (match := _search_context_tokens(cause)):
        return cause
    context_tokens = int(match[1])
    token_counts = [int("".join(groups)) for groups in _find_prompt_tokens(cause)]
    return f"{find_context_overflow(max([context_tokens, *token_counts]), context_tokens)}; {cause}"


def build_call_error(call: Call) -> HttpError:
    cause = call.error or ""
    if cause.startswith(CONTEXT_OVERFLOW_PREFIX):
        message = _describe_overflow(cause.removeprefix(CONTEXT_OVERFLOW_PREFIX))
        return HttpError(413, "context_limit_exceeded", message, headers=_NO_RETRY)
    if cause == UNLISTED_VARIANT_CAUSE:
        return HttpError(404, "model_not_found", cause, headers=_NO_RETRY)
    if call.error_status in _CLIENT_ERROR_STATUSES:
        return HttpError(call.error_status, "invalid_request", cause, headers=_NO_RETRY)
    message = f"call {call.call_id!r} has status {call.status}: {cause}"
    status = 422 if call.status != "failed" else 500 if call.error_status == 500 else 502
    return HttpError(status, f"call_{call.status}", message, headers=_NO_RETRY)
