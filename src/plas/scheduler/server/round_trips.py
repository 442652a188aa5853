"""Finds the nodes whose link is slow, from their round trips. See journal/slow-links.md."""

from collections import defaultdict, deque
from collections.abc import Hashable, Mapping
from typing import Generic, TypeVar

from plas.protocol.settings import HEARTBEAT_INTERVAL_S, HOST_LEASE_S
from plas.protocol.wire import PeerRole

SLOW_ROUND_TRIP_S = 0.1
SLOW_ROUND_TRIP_RATIO = 8
"""A node is slow if its round trip exceeds both that duration and this multiple of the fastest
node's, so a general overload or a uniformly distant fleet moves nothing."""
SAMPLE_COUNT = 8
"""A peer's round trip is the minimum over this many pings, which ignores a short stall."""

KeyT = TypeVar("KeyT", bound=Hashable)


def find_slow_nodes(round_trips_s: Mapping[KeyT, float]) -> set[KeyT]:
    fastest_s = min(round_trips_s.values(), default=0.0)
    limit_s = max(SLOW_ROUND_TRIP_S, SLOW_ROUND_TRIP_RATIO * fastest_s)
    return {key for key, round_trip_s in round_trips_s.items() if round_trip_s > limit_s}


class PeerRoundTrips(Generic[KeyT]):
    """Compares gateways with gateways, and engine hosts with engine hosts."""

    def __init__(self) -> None:
        self._samples_by_role: defaultdict[PeerRole, dict[KeyT, deque[float]]] = defaultdict(dict)

    def add_sample(self, peer: KeyT, role: PeerRole, round_trip_s: float) -> None:
        samples_by_peer = self._samples_by_role[role]
        if peer not in samples_by_peer:
            self.remove_peer(peer)  # A resize can change a gateway's role.
            samples_by_peer[peer] = deque(maxlen=SAMPLE_COUNT)
        samples_by_peer[peer].append(round_trip_s)

    def remove_peer(self, peer: KeyT) -> None:
        for samples_by_peer in self._samples_by_role.values():
            samples_by_peer.pop(peer, None)

    def find_slow_peers(self) -> set[KeyT]:
        slow_gateways = find_slow_nodes(self._get_round_trips_s("gateway"))
        return slow_gateways | find_slow_nodes(self._get_round_trips_s("engine_host"))

    def find_leaseless_hosts(self) -> set[KeyT]:
        """Return the engine hosts whose lease is all but over when it arrives."""
        round_trips_s = self._get_round_trips_s("engine_host").items()
        limit_s = HOST_LEASE_S - HEARTBEAT_INTERVAL_S
        return {peer for peer, round_trip_s in round_trips_s if round_trip_s > limit_s}

    def _get_round_trips_s(self, role: PeerRole) -> dict[KeyT, float]:
        samples = self._samples_by_role[role].items()
        return {peer: min(values) for peer, values in samples if len(values) == SAMPLE_COUNT}
