"""TCP between simulated processes, with delays, partitions and resets. It opens no real socket."""

import asyncio
from collections import defaultdict, deque
from dataclasses import dataclass
from functools import cache
from itertools import chain
from types import SimpleNamespace
from unittest.mock import Mock

RETRANSMIT_INTERVAL_S = 0.2


@dataclass(eq=False)
class Listener:
    process: object
    port: int
    create_protocol: object
    is_open: bool = True

    @property
    def sockets(self):
        duplicate = Mock(accept=Mock(side_effect=BlockingIOError))
        return [
            SimpleNamespace(getsockname=lambda: ("127.0.0.1", self.port), dup=lambda: duplicate)
        ]

    def close(self):
        self.is_open = False


class Sockets:
    def __init__(self, simulation):
        self.simulation = simulation
        self.blocked = set()
        """Directed pairs of process names."""
        self.late_probability = 0.0
        self.transports = {}
        self._listeners = defaultdict(list)
        self._get_link_rng = cache(simulation.create_rng)

    def draw_delay_s(self, source, target):
        rng = self._get_link_rng(source.name, target.name)
        return rng.expovariate(4) if rng.random() < self.late_probability else rng.uniform(0, 0.002)

    def listen(self, process, port, create_protocol):
        self._listeners[port].append(listener := Listener(process, port, create_protocol))
        return listener

    async def connect(self, process, port, create_protocol):
        while True:
            listener = next((item for item in self._listeners[port] if item.is_open), None)
            if listener is None:
                await asyncio.sleep(0.001)
                raise ConnectionRefusedError(f"no process listens on port {port}")
            names = (process.name, listener.process.name)
            await asyncio.sleep(self.draw_delay_s(process, listener.process))
            if listener.is_open and self.blocked.isdisjoint([names, names[::-1]]):
                break
            await asyncio.sleep(RETRANSMIT_INTERVAL_S)
        client = Transport(self, process, SimpleNamespace(setsockopt=lambda *_: None))
        server = Transport(self, listener.process)
        client.peer, server.peer = server, client
        listener.process.call_later(0.0, server.open, listener.create_protocol)
        client.open(create_protocol)
        return client, client.get_protocol()

    def close_process(self, process):
        for listener in chain(*self._listeners.values()):
            if listener.process is process:
                listener.close()
        for transport in list(self.transports):
            if transport.process is process:
                transport.reset()


class Transport(asyncio.Transport):
    def __init__(self, sockets, process, socket=None):
        super().__init__({"socket": socket})
        self.process = process
        self.peer = self._protocol = None
        self._sockets = sockets
        self._is_closing = False
        self._segments = deque()
        """In flight to the peer, each with its arrival time. None ends the stream."""
        self._received = deque()
        self._is_reading = True
        sockets.transports[self] = None

    def open(self, create_protocol):
        if not self._is_closing:
            self._protocol = create_protocol()
            self._protocol.connection_made(self)
            self._read_segments()

    def reset(self):
        """Close the connection from outside, and lose the data in flight."""
        while len(self._segments) > 1:
            self._segments.pop()
        self.close()

    def write(self, data):
        if data and not self._is_closing:
            self._send_segment(bytes(data))

    def close(self, error=None):
        if self._is_closing:
            return
        self._is_closing = True
        del self._sockets.transports[self]
        self._send_segment(None)
        if self._protocol is not None:
            self.process.call_later(0.0, self._protocol.connection_lost, error)

    abort = close

    def is_closing(self):
        return self._is_closing

    def can_write_eof(self):
        return False

    def get_write_buffer_size(self):
        return 0

    def get_protocol(self):
        return self._protocol

    def set_protocol(self, protocol):
        self._protocol = protocol

    def pause_reading(self):
        self._is_reading = False

    def resume_reading(self):
        self._is_reading = True
        self.process.call_soon(self._read_segments)

    def _send_segment(self, data):
        simulation = self._sockets.simulation
        arrives_at = simulation.now + self._sockets.draw_delay_s(self.process, self.peer.process)
        self._segments.append((arrives_at, data))
        if len(self._segments) == 1:
            simulation.call_at(arrives_at, self._transmit_segment)

    def _transmit_segment(self):
        simulation, peer = self._sockets.simulation, self.peer
        if (self.process.name, peer.process.name) in self._sockets.blocked:
            simulation.call_at(simulation.now + RETRANSMIT_INTERVAL_S, self._transmit_segment)
            return
        peer._received.append(self._segments.popleft()[1])
        if self._segments:
            simulation.call_at(self._segments[0][0], self._transmit_segment)
        peer.process.deliver(asyncio.Handle(peer._read_segments, (), peer.process))

    def _read_segments(self):
        while self._received and self._protocol and self._is_reading and not self._is_closing:
            if (data := self._received.popleft()) is None:
                self._protocol.eof_received()
                self.close()
            else:
                self._protocol.data_received(data)
