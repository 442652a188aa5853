"""One HTTP/1.1 connection, which passes the body of each read to a callback.

A server sends one chunk per token, and a wakeup for each would be the host's largest cost. The
connection therefore owns its socket, which a timer can read instead (journal/stream-reads.md).
"""

import asyncio
import errno
import os
import socket
import ssl
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import httptools

from plas.engine.adapter.input_spool import InputSpool
from plas.engine.adapter.runs import Run
from plas.engine.adapter.tls import TlsChannel

SOCKET_OPTIONS = (
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 12),
)
"""A half-open connection is reset after 10 s of silence, and an unanswered one ends after 130 s."""
CONNECT_TIMEOUT_S = 3.0
READ_BYTES = 64 * 1024
POLLED_LOW_WATER_BYTES = 32 * 1024
"""Under this `SO_RCVLOWAT`, a token does not wake the event loop, but the end of the input does."""
MAX_SEND_BUFFER_COUNT = os.sysconf("SC_IOV_MAX")
_SOCKET_TYPE = socket.SOCK_STREAM | socket.SOCK_NONBLOCK

Buffer = bytes | memoryview
BodyHandler = Callable[[int, bytes], bool | None]
"""Takes the status and the part of the body in one read.

It ends the request with an exception, or by returning true if the rest of the body is not needed.
"""


class ResponseHead(NamedTuple):
    status: int
    retry_after: bytes
    """The value of that header, or empty."""


class ConnectError(OSError):
    """No connection was established, so the server has not received the request."""

    @classmethod
    def from_cause(cls, cause: OSError) -> "ConnectError":
        error = cls(f"cannot connect: {str(cause) or f'timeout after {CONNECT_TIMEOUT_S:g} s'}")
        error.__cause__ = cause.with_traceback(None)  # Its frames refer to the error's future.
        return error


class UnterminatedBodyError(ConnectionError):
    """A chunked response with status 200 ended without its last, empty chunk."""


class Connection:
    __slots__ = (
        "_connect_timer",
        "_handle_body",
        "_is_chunked",
        "_is_complete",
        "_is_established",
        "_is_paused",
        "_is_reading",
        "_is_writing",
        "_keeps_alive",
        "_loop",
        "_parser",
        "_pieces",
        "_request",
        "_response",
        "_retry_after",
        "_socket",
        "_spool",
        "_spool_task",
        "_tls",
        "_unsent",
        "is_closed",
        "last_chunk",
        "on_body",
        "run",
        "status",
    )

    def __init__(self, family: int, address: Any, tls: TlsChannel | None) -> None:
        """Raises `OSError`."""
        self._loop = asyncio.get_running_loop()
        self._socket = open_socket(family)
        for option in SOCKET_OPTIONS:
            self._socket.setsockopt(*option)
        if (code := self._socket.connect_ex(address)) not in (0, errno.EINPROGRESS):
            self._socket.close()
            raise OSError(code, os.strerror(code))
        self._tls = tls
        self.last_chunk = b""
        """The HTTP chunk with which the parsed input ends, if it ends with a whole one."""
        self.run: Run | None = None
        """A poller keeps the run of `last_chunk` here, until `parse` replaces that chunk."""
        self._pieces: list[bytes] = []
        self.on_body = self._pieces.append  # The parser calls this without a Python frame.
        self._parser = httptools.HttpResponseParser(self)
        self.status, self._retry_after = 0, b""
        self.is_closed = self._is_established = self._is_reading = self._is_writing = False
        self._is_chunked = self._is_complete = self._keeps_alive = self._is_paused = False
        self._request: Sequence[Buffer] = ()
        """It waits for the end of the TLS handshake."""
        self._unsent: Sequence[Buffer] = ()
        self._connect_timer: asyncio.TimerHandle | None = None
        self._handle_body: BodyHandler | None = None
        self._response: asyncio.Future[ResponseHead] | None = None
        self._spool: InputSpool | None = None
        """While it is set, it alone reads the socket."""
        self._spool_task: asyncio.Task[None] | None = None
        """It stays set after its end: the server's keep-alive timeout has run during the pause."""

    def send_request(
        self, request: Sequence[Buffer], handle_body: BodyHandler, connect_deadline: float
    ) -> asyncio.Future[ResponseHead]:
        """The future raises `OSError`, or the exception of `handle_body`."""
        self.status, self._retry_after, self._is_chunked, self._is_complete = 0, b"", False, False
        self._handle_body = handle_body
        if self._is_established:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        self._response = response = self._loop.create_future()
        if (tls := self._tls) is None:
            self._send(request)
        else:
            self._request = request
            if tls.is_ready:
                self._send_encrypted(tls)
            else:
                self._start_handshake_step(tls, b"")
        if not (self._is_established or self.is_closed):
            self._connect_timer = self._loop.call_at(connect_deadline, self._fail, TimeoutError())
        return response

    def start_polling(self) -> None:
        """From now on, only calls of `read` deliver a slow response before its connection ends."""
        if not self.is_closed:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, POLLED_LOW_WATER_BYTES)

    def pause_reading(self) -> None:
        """The pause ends with the response at the latest."""
        if self._response is not None and not self._is_paused:
            self._is_paused = True
            if self._spool is None:
                self._loop.remove_reader(self._socket.fileno())
            else:
                self._spool.set_paused(True)

    def spool_input(self, write_slots: asyncio.Semaphore) -> None:
        """Take the rest of a paused response from the server. See `InputSpool`."""
        if self._is_paused and self._spool is None and not self.is_closed:
            self._spool = InputSpool(self._socket, write_slots)
            self._spool_task = self._loop.create_task(self._run_spool(self._spool))

    async def _run_spool(self, spool: InputSpool) -> None:
        try:
            await spool.run(self.read)
        except OSError as error:
            self._fail(error)
        self._spool = None
        if not self.is_closed:
            self._add_reader()

    def resume_reading(self) -> None:
        if self._is_paused and not self.is_closed:
            self._is_paused = False
            if self._spool is None:
                self._add_reader()
            else:
                self._spool.set_paused(False)

    def _add_reader(self) -> None:
        # With a pending error, uvloop calls a reader only once, however much data is left.
        self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        self._loop.add_reader(self._socket.fileno(), self.read)

    def read(self) -> None:
        """Handle what has arrived, if anything."""
        if data := self.receive():
            self.parse(data)

    def receive(self) -> bytes:
        """Read once. The caller must `parse` the result, unless it knows it to be whole chunks."""
        if self._is_paused:
            return b""
        try:
            data = (self._spool or self._socket).recv(READ_BYTES)
            if (tls := self._tls) is None or not data:
                is_last = not data
            elif self._request:
                self._start_handshake_step(tls, data)
                return b""
            else:
                data, is_last = tls.decrypt(data), tls.is_closed
        except BlockingIOError:
            return b""
        except OSError as error:
            self._fail(error)
            return b""
        if is_last:
            self.parse(data)
            self._fail(None)
            return b""
        return data

    def parse(self, data: bytes) -> None:
        """Pass the body in `data` to the handler of the request."""
        handle_body, pieces, failure = self._handle_body, self._pieces, None
        if handle_body is None or self._response is None or self._response.cancelled():
            self.close()
            return
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            failure = ConnectionError(f"the response is not valid HTTP: {error}")
        last_piece, body = pieces[-1] if pieces else b"", b"".join(pieces)
        pieces.clear()
        is_whole = data.endswith(b"%x\r\n%b\r\n" % (len(last_piece), last_piece))
        self.last_chunk, self.run = last_piece if is_whole else b"", None
        try:
            is_done = bool(body and handle_body(self.status, body)) or self._is_complete
        except Exception as error:
            self._end_response(error)
            is_done = True
        if is_done or failure:
            self._end_response(None if is_done else failure)
            is_reusable = self._is_complete and self._keeps_alive and self._spool_task is None
            if failure or self._unsent or not is_reusable:
                self.close()

    def _fail(self, cause: OSError | None) -> None:
        """End the connection. Without a `cause`, the server has closed it in order."""
        message = "the server closed the connection"
        error: OSError | None = ConnectionError(message)
        if not self._is_established:
            error = ConnectError.from_cause(cause or ConnectionError(message))
        elif self._is_chunked and self.status == 200:
            error = UnterminatedBodyError(message)
        elif cause is None and self.status >= 200:
            error = None  # The caller detects other truncated bodies by their content.
        self._end_response(error)
        self.close()

    def close(self) -> None:
        if self.is_closed:
            return
        self.is_closed, self._response, self._handle_body = True, None, None
        self._cancel_connect_timer()
        if self._spool is not None:
            self._spool.close()
        if self._is_reading:
            self._loop.remove_reader(self._socket.fileno())
        if self._is_writing:
            self._loop.remove_writer(self._socket.fileno())
        self._socket.close()
        del self._parser  # It refers to this object.

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        self._is_chunked |= name == b"transfer-encoding"
        if name == b"retry-after":
            self._retry_after = value

    def on_headers_complete(self) -> None:
        if not self._is_complete:
            self.status = self._parser.get_status_code()

    def on_message_complete(self) -> None:
        self._is_complete = self.status >= 200
        self._keeps_alive = self.status == 200 and self._parser.should_keep_alive()

    def _start_handshake_step(self, tls: TlsChannel, received: bytes) -> None:
        """Use a thread: at milliseconds per handshake, a rise in load would saturate the loop."""
        if self._is_reading:
            self._loop.remove_reader(self._socket.fileno())
        step = self._loop.run_in_executor(None, tls.continue_handshake, received)
        step.add_done_callback(partial(self._end_handshake_step, tls))

    def _end_handshake_step(self, tls: TlsChannel, step: asyncio.Future[OSError | None]) -> None:
        if self.is_closed or step.cancelled():
            return
        if error := step.result():
            self._fail(error)
            return
        if self._is_reading:
            self._loop.add_reader(self._socket.fileno(), self.read)
        self._send_encrypted(tls)

    def _send_encrypted(self, tls: TlsChannel) -> None:
        """Send the output of the handshake, and the request once that is complete."""
        if tls.is_ready:
            try:
                tls.encrypt(b"".join(self._request))
            except ssl.SSLError as error:
                self._fail(error)
                return
            self._request = ()
        self._send([*self._unsent, tls.take_output()])

    def _send_unsent(self) -> None:
        self._send(self._unsent)

    def _send(self, buffers: Sequence[Buffer]) -> None:
        """A socket that is still connecting accepts nothing, like a full one."""
        if len(buffers) > MAX_SEND_BUFFER_COUNT:
            buffers = [b"".join(buffers)]
        sent_bytes = 0
        try:
            sent_bytes = self._socket.sendmsg(buffers)
        except BlockingIOError:
            pass
        except OSError as error:
            if self._is_established:  # A server can reject a request without reading all of it.
                self.read()
            self._fail(error)
            return
        if sent_bytes and not self._request:
            self._is_established = True
            self._cancel_connect_timer()
        if sent_bytes and not self._is_reading:
            self._is_reading = True
            self._loop.add_reader(self._socket.fileno(), self.read)
        is_blocked = sent_bytes < sum(map(len, buffers))
        self._unsent = _skip_bytes(buffers, sent_bytes) if is_blocked else ()
        if is_blocked and not self._is_writing:
            self._loop.add_writer(self._socket.fileno(), self._send_unsent)
        elif self._is_writing and not is_blocked:
            self._loop.remove_writer(self._socket.fileno())
        self._is_writing = is_blocked

    def _cancel_connect_timer(self) -> None:
        if self._connect_timer is not None:
            self._connect_timer.cancel()
            self._connect_timer = None

    def _end_response(self, error: Exception | None) -> None:
        response, self._response, self._handle_body = self._response, None, None
        self.resume_reading()
        if response is None or response.done():
            return
        if error is None:
            response.set_result(ResponseHead(self.status, self._retry_after))
        else:
            response.set_exception(error)


def open_socket(family: int) -> socket.SocketType:
    """The subclass `socket.socket` would add Python code to its creation and its close."""
    return socket.SocketType(family, _SOCKET_TYPE)


def _skip_bytes(buffers: Sequence[Buffer], byte_count: int) -> list[Buffer]:
    for index, buffer in enumerate(buffers):
        if byte_count < len(buffer):
            return [memoryview(buffer)[byte_count:], *buffers[index + 1 :]]
        byte_count -= len(buffer)
    return []
