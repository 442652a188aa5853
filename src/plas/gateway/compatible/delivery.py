"""Delivers the result of a call of a compatible API, whole or as a stream."""

from abc import ABC, abstractmethod
from collections.abc import Callable

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.pending import Operation
from plas.gateway.prompts import CallInput
from plas.protocol import calls
from plas.protocol.calls import Admitted, Call
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX

MAX_STREAM_START_DELAY_S = 0.25
"""The start of a stream waits this long for the first text, with which it then shares a write."""

# A retry by an SDK would join the same final call.
_NO_RETRY = b"x-should-retry: false\r\n"


class Renderer(ABC):
    """Encodes one response in the format of one API."""

    @abstractmethod
    def render_response(self, call: Call) -> bytes: ...

    @abstractmethod
    def render_stream_start(self, call: Admitted | Call) -> bytes: ...

    @abstractmethod
    def render_text(self, text: str) -> bytes: ...

    @abstractmethod
    def render_keep_alive(self) -> bytes: ...

    @abstractmethod
    def render_stream_end(self, call: Call) -> bytes:
        """Encode everything that follows the text of the completed `call`."""

    @abstractmethod
    def render_stream_error(self, error: HttpError) -> bytes: ...

    def set_program_id(self, program_id: str) -> None:  # noqa: B027
        """Called before rendering, for a format whose response names the program."""

    def translate_error(self, error: HttpError) -> HttpError:
        return error


class CompletionRequest(msgspec.Struct, gc=False):
    call: CallInput
    renderer: Renderer
    is_streaming: bool


class Completion(Operation):
    __slots__ = ("_exchange", "_gateway", "_renderer")

    def __init__(self, gateway: Gateway, exchange: Exchange, renderer: Renderer) -> None:
        self._gateway = gateway
        self._exchange = exchange
        self._renderer = renderer

    def handle_reply(self, reply: calls.AnyReply) -> None:
        assert isinstance(reply, calls.CallState)
        call = reply.call
        if call.status == "completed":
            self._deliver_result(call)
            return
        message = f"call {call.call_id!r} has status {call.status}: {call.error}"
        status, code = 502 if call.status == "failed" else 422, f"call_{call.status}"
        if call.error and call.error.startswith(CONTEXT_OVERFLOW_PREFIX):
            status, code = 413, "context_limit_exceeded"
        self.handle_error(HttpError(status, code, message, headers=_NO_RETRY))

    def handle_error(self, error: HttpError) -> None:
        request = self.request
        assert isinstance(request, calls.Submit | calls.GetCall)
        error = self._renderer.translate_error(error)
        error.headers += self._build_id_headers(request.call_id)
        self._gateway.send_error(self._exchange, error)

    def handle_disconnect(self) -> None:
        self._gateway.owners.cancel(self)

    def _deliver_result(self, call: Call) -> None:
        body = self._renderer.render_response(call)
        self._exchange.respond(200, body, headers=self._build_id_headers(call.call_id))

    def _build_id_headers(self, call_id: str) -> bytes:
        assert isinstance(self.request, calls.Request)
        return f"X-Program-Id: {self.request.program_id}\r\nX-Call-Id: {call_id}\r\n".encode()


class StreamedCompletion(Completion):
    """Starts once the call is admitted, so that a refusal is an HTTP status.

    After a failover the owner replays the output from offset 0, and a new attempt continues from
    its checkpoint. Text that was sent is compared and skipped.
    """

    __slots__ = ("_is_start_sent", "_keep_alive_slot", "_sent_text")

    def __init__(self, gateway: Gateway, exchange: Exchange, renderer: Renderer) -> None:
        super().__init__(gateway, exchange, renderer)
        self._sent_text = ""
        self._is_start_sent = False
        self._keep_alive_slot: set[Callable[[], None]] | None = None
        """Set when the stream starts."""

    def handle_progress(self, reply: Admitted | calls.TextDelta) -> None:
        if isinstance(reply, Admitted):
            if self._keep_alive_slot is None:
                self._start_stream(reply)
            return
        overlap = len(self._sent_text) - reply.offset
        # After a gap, the final result supplies the remaining text.
        if self._keep_alive_slot is None or overlap < 0:
            return
        if overlap and not self._sent_text.startswith(reply.text[:overlap], reply.offset):
            self._gateway.owners.fail(self, _build_divergence_error())
        elif new_text := reply.text[overlap:]:
            self._sent_text += new_text
            self._exchange.write(self._renderer.render_text(new_text))

    def handle_error(self, error: HttpError) -> None:
        if self._keep_alive_slot is None:
            super().handle_error(error)
        else:
            self._cancel_keep_alive()
            self._exchange.end_stream(self._renderer.render_stream_error(error))

    def handle_disconnect(self) -> None:
        super().handle_disconnect()
        self._cancel_keep_alive()

    def _deliver_result(self, call: Call) -> None:
        if not call.text.startswith(self._sent_text):
            self.handle_error(_build_divergence_error())
            return
        if self._keep_alive_slot is None:
            self._start_stream(call)
        self._cancel_keep_alive()
        new_text = call.text[len(self._sent_text) :]
        events = self._renderer.render_text(new_text) if new_text else b""
        self._exchange.end_stream(events + self._renderer.render_stream_end(call))

    def _start_stream(self, call: Admitted | Call) -> None:
        headers = self._build_id_headers(call.call_id)
        self._exchange.start_stream(headers, self._renderer.render_stream_start(call))
        self._keep_alive_slot = self._gateway.timers.add(
            self._send_keep_alive, MAX_STREAM_START_DELAY_S
        )

    def _send_keep_alive(self) -> None:
        """The first expiry only sends the start of the stream, unless text has sent it."""
        self._exchange.write(self._renderer.render_keep_alive() if self._is_start_sent else b"")
        self._is_start_sent = True
        interval_s = self._gateway.config.gateway.keep_alive_interval_s
        self._keep_alive_slot = self._gateway.timers.add(self._send_keep_alive, interval_s)

    def _cancel_keep_alive(self) -> None:
        if self._keep_alive_slot is not None:
            self._keep_alive_slot.discard(self._send_keep_alive)


def _build_divergence_error() -> HttpError:
    return HttpError(
        503,
        "stream_diverged",
        "a failure lost output that this stream had already sent; discard the streamed text and "
        "resubmit the same call ID",
    )
