"""Asks gateways to prove that they are running. See journal/retries-without-ids.md."""

from collections import deque

MAX_UNANSWERED_TICKS = 4
"""Unlike a clock, ticks omit a pause of the scheduler."""


class PeerProbes:
    """A scheduler's shards request probes, and its driver sends them and records the answers.

    A peer that has answered a probe was running after the request, and the shards have handled
    every `Unsubscribe` that it had sent until then.
    """

    def __init__(self) -> None:
        self.is_enabled = False
        """Whether the driver sends probes. Otherwise the shards must request none."""
        self._next_number = self._tick_count = 0
        self._requested_peers: list[int] = []
        self._unanswered: dict[int, deque[tuple[int, int]]] = {}
        """By peer, the number and the tick of each probe, oldest first."""

    def request_probe(self, peer: int) -> int:
        """Return the number of a probe that has not been sent yet."""
        probes = self._unanswered.setdefault(peer, deque())
        if not probes or probes[-1][0] != self._next_number:
            probes.append((self._next_number, self._tick_count))
            self._requested_peers.append(peer)
        return self._next_number

    def take_requests(self) -> list[tuple[int, int]]:
        """Return the peer and the number of each probe to send."""
        requests = [(peer, self._next_number) for peer in self._requested_peers]
        self._requested_peers.clear()
        self._next_number += bool(requests)
        return requests

    def record_answer(self, peer: int, number: int) -> None:
        probes = self._unanswered.get(peer)
        while probes and probes[0][0] <= number:
            probes.popleft()

    def remove_peer(self, peer: int) -> None:
        self._unanswered.pop(peer, None)
        self._requested_peers = [other for other in self._requested_peers if other != peer]

    def count_tick(self) -> None:
        self._tick_count += 1

    def is_answered(self, peer: int, number: int) -> bool:
        """This is also true after `remove_peer`."""
        probes = self._unanswered.get(peer)
        return not probes or probes[0][0] > number

    def is_overdue(self, peer: int) -> bool:
        probes = self._unanswered.get(peer)
        return probes[0][1] + MAX_UNANSWERED_TICKS < self._tick_count if probes else False
