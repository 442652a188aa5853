"""Tracks the engines that a cell has lost, as opposed to those that an operator has removed."""

from collections.abc import Iterable
from typing import NamedTuple

from plas.protocol import rpc
from plas.protocol.settings import HEARTBEAT_INTERVAL_S, HOST_TIMEOUT_S
from plas.protocol.wire import HostSummary
from plas.scheduler.state.records import LostHost

MISSING_HOST_RETENTION_S = 1800.0
"""Wall seconds after its last ping for which even a replaced host counts as missing."""


class _Entry(NamedTuple):
    summary: HostSummary
    connection: rpc.Connection | None
    """None for a host that only a shard's log names."""
    last_ping_at: float
    cell_engine_count: int

    def is_lost(self) -> bool:
        if self.connection is None or not self.connection.is_open:
            return True
        return self.connection.silent_ticks * HEARTBEAT_INTERVAL_S > HOST_TIMEOUT_S


class HostRegistry:
    """Every host pings every scheduler of its cell. Times are Unix times."""

    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}
        self._engine_count = 0
        """That of the responsive hosts at the last `expire_hosts`."""

    def record_ping(self, summary: HostSummary, connection: rpc.Connection, now: float) -> None:
        previous = self._entries.get(summary.name)
        if summary.engine_count:
            cell_engine_count = max(self._engine_count, summary.engine_count)
            self._entries[summary.name] = _Entry(summary, connection, now, cell_engine_count)
        elif previous and previous.summary.incarnation == summary.incarnation:
            del self._entries[summary.name]

    def add_lost_hosts(self, hosts: Iterable[LostHost]) -> None:
        """Add those that have not pinged this scheduler, because it started after their loss."""
        for host in hosts:
            summary = HostSummary(host.name, 0, host.engine_count)
            entry = _Entry(summary, None, host.last_ping_at, host.cell_engine_count)
            self._entries.setdefault(host.name, entry)

    def expire_hosts(self, now: float, requires_replacement: bool = True) -> None:
        """A lost host has been replaced once the cell has as many engines as before the loss."""
        self._engine_count = sum(
            entry.summary.engine_count for entry in self._entries.values() if not entry.is_lost()
        )
        for name, entry in list(self._entries.items()):
            can_expire = not requires_replacement or self._engine_count >= entry.cell_engine_count
            has_expired = can_expire and now - entry.last_ping_at > MISSING_HOST_RETENTION_S
            if has_expired or (entry.summary.is_replaceable and entry.is_lost()):
                del self._entries[name]

    def list_lost_hosts(self) -> tuple[LostHost, ...]:
        return tuple(
            LostHost(name, entry.summary.engine_count, entry.last_ping_at, entry.cell_engine_count)
            for name, entry in self._entries.items()
            if entry.is_lost() and not entry.summary.is_replaceable
        )

    def list_missing_servers(self) -> dict[str, list[str]]:
        """Return, by responsive host, the URLs of its servers that do not serve."""
        return {
            name: entry.summary.missing_server_urls
            for name, entry in self._entries.items()
            if entry.summary.missing_server_urls and not entry.is_lost()
        }

    def count_missing_engines(self) -> dict[str, int]:
        """Return, by host, the engines whose server is down or whose host is lost."""
        counts = {name: len(urls) for name, urls in self.list_missing_servers().items()}
        return counts | {host.name: host.engine_count for host in self.list_lost_hosts()}
