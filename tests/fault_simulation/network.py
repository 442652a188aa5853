"""Virtual time, and a network that loses, delays, repeats and reorders messages."""

import heapq
from itertools import count

import msgspec

from plas.protocol.wire import FromScheduler, ToScheduler

decode_message = msgspec.msgpack.Decoder(ToScheduler | FromScheduler).decode


class Network:
    def __init__(self, rng):
        self.rng = rng
        self.now = 0.0
        self.loss_probability = 0.0
        self.repeat_probability = 0.0
        self.late_probability = 0.0
        self.blocked = set()
        """Directed pairs of node names."""
        self._events = []
        self._order = count()

    def call_later(self, delay_s, callback, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), callback, arguments))

    def run_until(self, end_s):
        while self._events and self._events[0][0] <= end_s:
            self.now, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        self.now = end_s

    def transmit(self, source, target, callback, *arguments):
        """Run `callback` on `target` after a delay: never, once or twice."""
        rng = self.rng
        if (source.name, target.name) in self.blocked or rng.random() < self.loss_probability:
            return
        for _ in range(2 if rng.random() < self.repeat_probability else 1):
            delay_s = rng.expovariate(0.7) if rng.random() < self.late_probability else 0.002
            self.call_later(delay_s, target.deliver, target.boot_count, callback, arguments)

    def send(self, source, target, message):
        """Send a copy of `message`, through the real codec."""
        copy = decode_message(msgspec.msgpack.encode(message))
        self.transmit(source, target, target.receive, source, copy)


class Node:
    """A process that has its own clock, and that can be paused or restarted."""

    def __init__(self, name, network, max_clock_drift=0.0):
        self.name = name
        self.network = network
        self.boot_count = 0
        self.paused_until = 0.0
        self._clock_offset_s = 1e6 + network.rng.uniform(-5000, 5000)
        self._clock_rate = 1 + network.rng.uniform(-max_clock_drift, max_clock_drift)

    def reset_clock_rate(self):
        self._clock_rate = 1.0

    def read_clock(self):
        return self._clock_offset_s + self.network.now * self._clock_rate

    def call_later(self, delay_s, callback, *arguments):
        self.network.call_later(delay_s, self.deliver, self.boot_count, callback, arguments)

    def deliver(self, boot_count, callback, arguments):
        if boot_count != self.boot_count:
            return
        if self.network.now < self.paused_until:
            delay_s = self.paused_until - self.network.now + 1e-9
            self.network.call_later(delay_s, self.deliver, boot_count, callback, arguments)
        else:
            callback(*arguments)
