"""Tracks the nodes that have just left a cell, because a restart looks like a removal at first."""

from collections import Counter
from collections.abc import Collection, Mapping

from plas.protocol import rpc
from plas.protocol.wire import Ping
from plas.runtime.config import CellSettings

RESTART_TIMEOUT_S = 30.0
"""A node that has not returned this many wall seconds after its end counts as removed."""


class DepartureTracker:
    """A gateway has no name, so the gateways of one machine are only counted."""

    def __init__(self) -> None:
        self._counts: Counter[str] = Counter()
        self._role_counts: Counter[str] = Counter()
        self._peak_role_counts: Counter[str] = Counter()
        self._departure_times: dict[str, list[float]] = {}

    def update(
        self, pings: Mapping[rpc.Connection, Ping], scheduler_addresses: Collection[str], now: float
    ) -> None:
        counts = Counter(f"scheduler {address}" for address in scheduler_addresses)
        draining_nodes = set()
        for connection, ping in pings.items():
            if ping.host is not None and (ping.host.engine_count or ping.host.is_spare):
                counts[f"engine {ping.host.name}"] = 1
            elif ping.host is not None:
                draining_nodes.add(f"engine {ping.host.name}")
            elif ping.role == "gateway":
                counts[f"gateway {connection.get_peer_host()}"] += 1
        for node in (self._counts - counts).elements():
            self._departure_times.setdefault(node, []).append(now)
        for node, times in list(self._departure_times.items()):
            del times[: max(0, counts[node] - self._counts[node])]
            times[:] = (now if node in draining_nodes else time for time in times)
            times[:] = (time for time in times if now - time < RESTART_TIMEOUT_S)
            if not times:
                del self._departure_times[node]
        self._counts = counts
        gateway_pings = (ping for ping in pings.values() if ping.role == "gateway")
        gateway_ids = {ping.listener_id or ping.node_id for ping in gateway_pings}
        self._role_counts = Counter(scheduler=len(scheduler_addresses), gateway=len(gateway_ids))
        self._peak_role_counts |= self._role_counts

    def get_peak_counts(self) -> dict[str, int]:
        return dict(self._peak_role_counts)

    def merge_peak_counts(self, counts: Mapping[str, int]) -> None:
        """Count the nodes that a former owner has seen, which can have ended before this start."""
        self._peak_role_counts |= Counter(counts)

    def count_missing_nodes(self, settings: CellSettings) -> dict[str, int]:
        """Return, by role, how many of the nodes that `settings` lists have run, and no longer do.

        Only counts can be compared, because a node can have another address than the listed one.
        """
        listed_counts = Counter(scheduler=len(settings.schedulers), gateway=len(settings.gateways))
        return dict((listed_counts & self._peak_role_counts) - self._role_counts)

    def list_nodes(self) -> list[str]:
        """Return the role, and the name or address, of each node that can still return."""
        return list(self._departure_times)
