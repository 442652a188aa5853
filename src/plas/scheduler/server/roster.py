"""Counts the engines that a cell has lost, as opposed to those that an operator has removed."""

from plas.protocol import rpc
from plas.protocol.settings import HEARTBEAT_INTERVAL_S, HOST_TIMEOUT_S
from plas.protocol.wire import HostSummary

MISSING_HOST_RETENTION_S = 1800.0
"""Wall seconds after its last ping for which a host counts as missing, unless it returns."""


class HostRoster:
    """Every host pings every scheduler of its cell, so the roster outlasts a takeover."""

    def __init__(self) -> None:
        self._hosts: dict[str, tuple[HostSummary, rpc.Connection, float]] = {}
        """By name: the host's last summary, its connection, and the time of that ping."""

    def record_ping(self, summary: HostSummary, connection: rpc.Connection, now: float) -> None:
        previous = self._hosts.get(summary.name)
        if summary.engine_count:
            self._hosts[summary.name] = summary, connection, now
        elif previous and previous[0].incarnation == summary.incarnation:
            del self._hosts[summary.name]

    def count_missing_engines(self, now: float) -> dict[str, int]:
        """Return, by host, the engines whose server is down or whose host is silent."""
        counts = {}
        for name, (summary, connection, received_at) in list(self._hosts.items()):
            silence_s = connection.silent_ticks * HEARTBEAT_INTERVAL_S
            if now - received_at > MISSING_HOST_RETENTION_S:
                del self._hosts[name]
            elif not connection.is_open or silence_s > HOST_TIMEOUT_S:
                counts[name] = summary.engine_count
            elif summary.missing_count:
                counts[name] = summary.missing_count
        return counts
