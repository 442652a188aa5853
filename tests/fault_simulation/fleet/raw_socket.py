"""A non-blocking client socket on the simulated network, for code that uses no transport."""

import asyncio
import errno
import socket


class RawSocket(asyncio.Protocol):
    """It is its own file descriptor."""

    def __init__(self, simulation):
        self._process, self._sockets = simulation.running_process, simulation.sockets
        self._transport = self._error = None
        self._input, self._has_ended, self._low_water_bytes = b"", False, 1
        self._callbacks = {}

    def fileno(self):
        return self

    def setsockopt(self, level, name, value):
        if (level, name) == (socket.SOL_SOCKET, socket.SO_RCVLOWAT):
            self._low_water_bytes = value

    def connect_ex(self, address):
        async def connect():
            try:
                await self._sockets.connect(self._process, address[1], lambda: self)
            except OSError as error:
                self._error = error
            self._notify()

        self._task = self._process.create_task(connect())
        return errno.EINPROGRESS

    def sendmsg(self, buffers):
        if self._transport is None:
            raise self._error or BlockingIOError()
        self._transport.write(data := b"".join(buffers))
        return len(data)

    def recv(self, size):
        if not (self._input or self._has_ended):
            raise BlockingIOError
        data, self._input = self._input[:size], self._input[size:]
        self._process.call_soon(self._notify)
        return data

    def close(self):
        self._task.cancel()
        if self._transport is not None:
            self._transport.close()

    def set_callback(self, event, callback):
        self._callbacks[event] = callback
        self._process.call_soon(self._notify)

    def connection_made(self, transport):
        self._transport = transport

    def data_received(self, data):
        self._input += data
        self._notify()

    def connection_lost(self, _error):
        self._has_ended = True
        self._notify()

    def _notify(self):
        if (self._transport or self._error) and (callback := self._callbacks.get("write")):
            callback()
        is_readable = self._has_ended or len(self._input) >= self._low_water_bytes
        if is_readable and (callback := self._callbacks.get("read")):
            callback()
