"""Delivers the result of a call of a compatible API, whole or as a stream."""

from collections.abc import Callable

from plas.gateway.compatible.rendering import Renderer
from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.pending import Operation
from plas.protocol import calls
from plas.protocol.calls import Admitted, Call
from plas.protocol.engines import CONTEXT_OVERFLOW_PREFIX

MAX_STREAM_START_DELAY_S = 0.25
"""The start of a stream waits this long for the first output, or for a server's rejection."""

_CLIENT_ERROR_STATUSES = (400, 413, 415, 422)
"""A server's other statuses, such as 401 and 404, are not caused by the client's request."""
# The scheduler has already retried whatever a retry could fix.
_NO_RETRY = b"x-should-retry: false\r\n"


class Completion(Operation):
    __slots__ = ("_exchange", "_gateway", "_id_headers", "_renderer")

    def __init__(self, gateway: Gateway, exchange: Exchange, renderer: Renderer) -> None:
        self._gateway = gateway
        self._exchange = exchange
        self._renderer = renderer
        self._id_headers = b""

    def handle_reply(self, reply: calls.AnyReply) -> None:
        assert isinstance(reply, calls.CallState)
        call = reply.call
        if not self._id_headers:
            self._identify_call(reply.program_id, call.call_id)
        if call.status == "completed":
            self._deliver_result(call)
        else:
            self.handle_error(_build_call_error(call))

    def handle_progress(self, reply: Admitted | calls.TextDelta) -> None:
        if isinstance(reply, Admitted):
            self._identify_call(reply.program_id, reply.call_id)
            self._exchange.early_start_headers = self._id_headers

    def handle_error(self, error: HttpError) -> None:
        if isinstance(self.request, calls.Submit | calls.GetCall) and not self._id_headers:
            self._identify_call("", self.request.call_id)
        error = self._renderer.translate_error(error)
        error.headers += self._id_headers
        self._gateway.send_error(self._exchange, error)

    def handle_disconnect(self) -> None:
        self._gateway.owners.cancel(self)

    def _deliver_result(self, call: Call) -> None:
        body = self._renderer.render_response(call)
        self._exchange.respond(200, body, headers=self._id_headers)

    def _identify_call(self, program_id: str, call_id: str) -> None:
        """An empty `program_id` stands for that of the request."""
        assert isinstance(self.request, calls.Request)
        program_id = self._renderer.program_id = program_id or self.request.program_id
        self._id_headers = f"X-Program-Id: {program_id}\r\nX-Call-Id: {call_id}\r\n".encode()


class StreamedCompletion(Completion):
    """The stream starts with its first output or after a delay. Earlier errors are statuses."""

    __slots__ = ("_admitted", "_is_started", "_keep_alive_slot")

    def __init__(self, gateway: Gateway, exchange: Exchange, renderer: Renderer) -> None:
        super().__init__(gateway, exchange, renderer)
        self._admitted: Admitted | None = None
        self._is_started = False
        self._keep_alive_slot: set[Callable[[], None]] | None = None

    def handle_progress(self, reply: Admitted | calls.TextDelta) -> None:
        if isinstance(reply, Admitted):
            if self._admitted is None:
                self._admitted = reply
                self._identify_call(reply.program_id, reply.call_id)
                self._schedule_keep_alive(MAX_STREAM_START_DELAY_S)
        elif self._admitted is not None:
            if not self._is_started:
                self._start_stream(self._admitted)
            if events := self._renderer.render_preview(reply):
                self._exchange.write(events)

    def handle_error(self, error: HttpError) -> None:
        self._cancel_keep_alive()
        if self._is_started:
            self._exchange.end_stream(self._renderer.render_stream_error(error))
        else:
            super().handle_error(error)

    def handle_disconnect(self) -> None:
        super().handle_disconnect()
        self._cancel_keep_alive()

    def _deliver_result(self, call: Call) -> None:
        self._cancel_keep_alive()
        if not self._is_started:
            self._start_stream(call)
        self._exchange.end_stream(self._renderer.render_stream_end(call))

    def _start_stream(self, call: Admitted | Call) -> None:
        self._is_started = True
        self._exchange.start_stream(self._id_headers, self._renderer.render_stream_start(call))

    def _schedule_keep_alive(self, delay_s: float) -> None:
        self._keep_alive_slot = self._gateway.timers.add(self._send_keep_alive, delay_s)

    def _send_keep_alive(self) -> None:
        if self._is_started:
            self._exchange.write(self._renderer.render_keep_alive())
        else:
            assert self._admitted is not None
            self._start_stream(self._admitted)
            self._exchange.write(b"")
        self._schedule_keep_alive(self._gateway.config.gateway.keep_alive_interval_s)

    def _cancel_keep_alive(self) -> None:
        if self._keep_alive_slot is not None:
            self._keep_alive_slot.discard(self._send_keep_alive)


def _build_call_error(call: Call) -> HttpError:
    cause = call.error or ""
    if cause.startswith(CONTEXT_OVERFLOW_PREFIX):
        message = cause.removeprefix(CONTEXT_OVERFLOW_PREFIX)
        return HttpError(413, "context_limit_exceeded", message, headers=_NO_RETRY)
    if call.error_status in _CLIENT_ERROR_STATUSES:
        return HttpError(call.error_status, "invalid_request", cause, headers=_NO_RETRY)
    message = f"call {call.call_id!r} has status {call.status}: {cause}"
    status = 502 if call.status == "failed" else 422
    return HttpError(status, f"call_{call.status}", message, headers=_NO_RETRY)
