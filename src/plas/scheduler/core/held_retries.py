"""Holds a marked retry until the shard knows whether the request that it repeats still waits.

That request's `Unsubscribe` can still be on its way, or its gateway can have stopped. The shard
probes each other gateway that waits for an equal call. If one answers and still waits, its request
is that of another client. If one does not answer, it loses its equal calls to the retries.

A retry can also overtake the request that it repeats. So a request that follows an equal retry from
another gateway waits for a probe of its own, before whose answer its `Unsubscribe` would arrive.
"""

from collections import OrderedDict

import msgspec

from plas.protocol.calls import Submit
from plas.scheduler.core.waiters import Waiters
from plas.scheduler.state.abandoned import AbandonedCalls
from plas.scheduler.state.probes import PeerProbes
from plas.scheduler.state.request_index import RequestKey, RetryKey

PROBE_VALIDITY_TICKS = 240
"""The time in which a retry and its resends cause no further probe."""


class _HeldRetry(msgspec.Struct, eq=False, gc=False):
    peer: int
    request: Submit
    probed_peers: set[int]
    """Those that have not answered."""


class HeldRetries:
    def __init__(self, abandoned: AbandonedCalls, waiters: Waiters, probes: PeerProbes) -> None:
        self._abandoned = abandoned
        self._waiters = waiters
        self._probes = probes
        self._by_request: dict[RequestKey, _HeldRetry] = {}
        self._by_probed_peer: dict[int, OrderedDict[_HeldRetry, int]] = {}
        """Each retry with the number of the probe for which it waits."""
        self._probed_at: OrderedDict[tuple[str, str], int] = OrderedDict()
        """By tenant and `Submit.call_id`, the tick at which a retry's probes have ended."""
        self._retries: OrderedDict[RetryKey, tuple[int, set[int]]] = OrderedDict()
        """The tick of the last marked retry that has passed, and the peers of the recent ones."""
        self._tick_count = 0

    def hold_retry(self, peer: int, request: Submit) -> bool:
        """Hold `request` and return true if the call that it repeats can still have a client."""
        must_wait = self._abandoned.must_wait(request)
        probed_peers = set() if must_wait else self._select_peers(peer, request)
        if not (must_wait or probed_peers):
            if request.is_retry and self._probes.is_enabled:
                _, peers = self._retries.pop(retry_key := _get_retry_key(request), (0, set()))
                self._retries[retry_key] = self._tick_count, peers | {peer}
            return False
        self.discard_request(peer, request.request_id)
        # A resend through another connection can overtake it.
        held = _HeldRetry(peer, msgspec.structs.replace(request, is_first_send=False), probed_peers)
        self._by_request[peer, request.request_id] = held
        for other in sorted(probed_peers):
            number = self._probes.request_probe(other)
            self._by_probed_peer.setdefault(other, OrderedDict())[held] = number
        return True

    def discard_request(self, peer: int, request_id: int) -> None:
        if held := self._by_request.pop((peer, request_id), None):
            for other in held.probed_peers:
                del self._by_probed_peer[other][held]

    def remove_peer(self, peer: int) -> None:
        for key in [key for key in self._by_request if key[0] == peer]:
            self.discard_request(*key)

    def release_answered(self) -> list[tuple[int, Submit]]:
        """Return each retry whose probes have all been answered, with its peer."""
        released = []
        for peer, numbers in list(self._by_probed_peer.items()):
            while numbers and self._probes.is_answered(peer, next(iter(numbers.values()))):
                released += self._end_probe(next(iter(numbers)), peer)
            if not numbers:
                del self._by_probed_peer[peer]
        return released

    def release_overdue(self) -> list[tuple[int, Submit]]:
        """Count a tick, and return each retry that need not wait any more, with its peer."""
        self._tick_count += 1
        min_tick = self._tick_count - PROBE_VALIDITY_TICKS
        while self._probed_at and next(iter(self._probed_at.values())) < min_tick:
            self._probed_at.popitem(last=False)
        while self._retries and next(iter(self._retries.values()))[0] < min_tick:
            self._retries.popitem(last=False)
        released = []
        for key, held in list(self._by_request.items()):
            if not held.probed_peers and not self._abandoned.must_wait(held.request):
                released.append((key[0], self._by_request.pop(key).request))
        for peer in filter(self._probes.is_overdue, self._by_probed_peer):
            for held in list(self._by_probed_peer[peer]):
                if held.peer == peer:  # No reply would reach its client yet.
                    continue
                retry_key = _get_retry_key(held.request)
                self._waiters.redirect_equal_requests(peer, retry_key)
                # A result that waits for its commit is abandoned only after that.
                if peer not in self._abandoned.deliveries.requests.get_request_ids(retry_key):
                    released += self._end_probe(held, peer)
        return released

    def _select_peers(self, peer: int, request: Submit) -> set[int]:
        """The retry's own gateway has sent its `Unsubscribe` before the retry."""
        retry_key, waiters = _get_retry_key(request), self._waiters
        _, retry_peers = self._retries.get(retry_key, (0, ()))
        if (
            not ((request.is_retry or retry_peers) and self._probes.is_enabled)
            or (request.tenant, request.call_id) in self._probed_at
            or self._abandoned.find_live_program(*retry_key, request.is_retry)
        ):
            return set()
        peers: set[int] = set()
        if request.is_retry:
            indexes = waiters.requests, waiters.started_streams, self._abandoned.deliveries.requests
            peers = {other for index in indexes for other in index.get_request_ids(retry_key)}
        can_be_overtaken = any(other != peer for other in retry_peers)
        return peers | {peer} if can_be_overtaken else peers - {peer}

    def _end_probe(self, held: _HeldRetry, peer: int) -> list[tuple[int, Submit]]:
        """Return the retry with its peer if that was its last probe."""
        del self._by_probed_peer[peer][held]
        held.probed_peers.remove(peer)
        if held.probed_peers:
            return []
        request = self._by_request.pop((held.peer, held.request.request_id)).request
        self._probed_at.setdefault((request.tenant, request.call_id), self._tick_count)
        return [(held.peer, request)]


def _get_retry_key(request: Submit) -> RetryKey:
    return request.tenant, request.retry_key
