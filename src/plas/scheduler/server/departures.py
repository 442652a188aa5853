"""Tracks the nodes that have just left a cell, because a restart looks like a removal at first."""

import math
from collections import Counter
from collections.abc import Collection, Container, Mapping, Set

from plas.protocol import rpc
from plas.protocol.wire import Ping
from plas.runtime.config import CellSettings

RESTART_TIMEOUT_S = 30.0
"""A node that has not returned this many wall seconds after its end counts as removed."""


class CrashCounter:
    """Counts the nodes of one role that have ended without SIGTERM, and have no replacement."""

    def __init__(self) -> None:
        self._node_ids: Set[object] = frozenset()
        self._departures: dict[object, float] = {}
        """By node, the time until which a new node counts as its replacement."""

    def update(self, node_ids: Set[object], stopped_ids: Container[object], now: float) -> None:
        """A node that has left `node_ids` has stopped cleanly if it is in `stopped_ids`."""
        departures = {key: end for key, end in self._departures.items() if end > now}
        for key in self._node_ids - node_ids:
            departures[key] = now + RESTART_TIMEOUT_S if key in stopped_ids else math.inf
        new_ids = [key for key in node_ids - self._node_ids if departures.pop(key, None) is None]
        for _ in range(min(len(new_ids), len(departures))):
            departures.popitem()
        self._node_ids, self._departures = node_ids, departures

    def get_count(self) -> int:
        return sum(end == math.inf for end in self._departures.values())

    def clear(self) -> None:
        self._departures.clear()


class DepartureTracker:
    """A gateway has no name, so the gateways of one machine are only counted."""

    def __init__(self) -> None:
        self._counts: Counter[str] = Counter()
        self._role_counts: Counter[str] = Counter()
        self._peak_role_counts: Counter[str] = Counter()
        self._departure_times: dict[str, list[float]] = {}
        self._crashes = {"scheduler": CrashCounter(), "gateway": CrashCounter()}
        self._scheduler_addresses: set[str] = set()
        self._draining_gateway_ids: set[object] = set()

    def record_ping(self, ping: Ping) -> None:
        """A gateway can exit so soon after this ping that no `update` sees it."""
        if ping.role == "gateway" and not ping.is_gateway:
            self._draining_gateway_ids.add(ping.listener_id or ping.node_id)

    def update(
        self,
        pings: Mapping[rpc.Connection, Ping],
        scheduler_addresses: Collection[str],
        now: float,
        crashed_addresses: Collection[str] = (),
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
        gateway_pings = [ping for ping in pings.values() if ping.role == "gateway"]
        gateway_ids = {ping.listener_id or ping.node_id for ping in gateway_pings}
        self._role_counts = Counter(scheduler=len(scheduler_addresses), gateway=len(gateway_ids))
        self._peak_role_counts |= self._role_counts
        serving_ids = {p.listener_id or p.node_id for p in gateway_pings if p.is_gateway}
        self._crashes["gateway"].update(serving_ids, self._draining_gateway_ids, now)
        # A gateway of protocol version 5 sends no `schedulers`, and does not announce its drain.
        self._draining_gateway_ids = {
            ping.listener_id or ping.node_id for ping in gateway_pings if ping.schedulers is None
        }
        stopped_addresses = self._scheduler_addresses.difference(crashed_addresses)
        self._scheduler_addresses = set(scheduler_addresses)
        self._crashes["scheduler"].update(self._scheduler_addresses, stopped_addresses, now)

    def forget_crashes(self) -> None:
        for counter in self._crashes.values():
            counter.clear()

    def get_peak_counts(self) -> dict[str, int]:
        return dict(self._peak_role_counts)

    def merge_peak_counts(self, counts: Mapping[str, int]) -> None:
        """Count the nodes that a former owner has seen, which can have ended before this start."""
        self._peak_role_counts |= Counter(counts)

    def count_missing_nodes(self, settings: CellSettings) -> dict[str, int]:
        """Return, by role, how many nodes have crashed, or are in `settings` and have stopped.

        Only counts can be compared, because a node can have another address than the listed one.
        """
        listed_counts = Counter(scheduler=len(settings.schedulers), gateway=len(settings.gateways))
        crash_counts = Counter({role: item.get_count() for role, item in self._crashes.items()})
        return dict(((listed_counts & self._peak_role_counts) - self._role_counts) | crash_counts)

    def list_nodes(self) -> list[str]:
        """Return the role, and the name or address, of each node that can still return."""
        return list(self._departure_times)
