"""A scheduler's connection to the balancer: the first scheduler of the fleet that answers."""

import asyncio
from collections.abc import Callable, Iterable
from functools import cache, partial

from plas.protocol import rpc
from plas.protocol.balancing import BalancerReply, LoadReport
from plas.protocol.slots import SlotMap
from plas.protocol.wire import FromScheduler, Ping
from plas.runtime.config import ClusterConfig
from plas.runtime.directory import RECONNECT_INTERVAL_S
from plas.runtime.security import build_credentials
from plas.runtime.timers import sleep_aligned
from plas.scheduler.balancing.balancer import REPORT_INTERVAL_S

MAX_SILENT_REPORTS = 3
"""Counted in reports, so that a pause of this process does not look like a failure of the peer."""
HANDSHAKE_RETRY_S = 1.0

Candidate = tuple[int, str]
"""The cell and the address of a scheduler."""


def list_candidates(
    slot_map: SlotMap, config: ClusterConfig, last_candidates: list[Candidate]
) -> list[Candidate]:
    """Return the schedulers in the order that all of them use. One shard needs no balancer."""
    if sum(entry.shard_count for entry in slot_map.cells.values()) == 1:
        return []
    candidates = []
    for cell, entry in sorted(slot_map.cells.items()):
        configured = config.cells[cell].schedulers if cell < len(config.cells) else []
        candidates += [(cell, address) for address in (*entry.schedulers, *configured)]
    return list(dict.fromkeys(candidates + last_candidates))


class BalancerLink:
    """Reports to the candidates up to the first one that answers, and obeys only that one.

    While none answers, each report goes to twice as many candidates as the last one.
    """

    def __init__(
        self,
        config: ClusterConfig,
        list_candidates: Callable[[], list[Candidate]],
        build_report: Callable[[], LoadReport],
        on_reply: Callable[[BalancerReply], None],
        get_fleet_version: Callable[[], int],
    ) -> None:
        self._get_credentials = cache(
            partial(build_credentials, config, get_fleet_version=get_fleet_version)
        )
        self._list_candidates = list_candidates
        self._build_report = build_report
        self._on_reply = on_reply
        self._tasks: dict[Candidate, asyncio.Task[None]] = {}
        """In the order of the candidates."""
        self._connections: dict[Candidate, rpc.Connection] = {}
        self._responsive: set[Candidate] = set()

    async def run(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as task_group:
            while True:
                candidates = self._list_candidates()
                first = self._find_first_responsive(candidates)
                count = candidates.index(first) + 1 if first else max(1, 2 * len(self._tasks))
                for candidate in self._tasks.keys() - set(candidates[:count]):
                    self._tasks[candidate].cancel()
                self._tasks = {
                    item: self._tasks.get(item)
                    or task_group.create_task(self._stay_connected(item))
                    for item in candidates[:count]
                }
                for connection in self._connections.values():
                    if connection.silent_ticks >= MAX_SILENT_REPORTS:
                        connection.close()
                    connection.silent_ticks += 1
                if self._connections:
                    self.send_report()
                await sleep_aligned(REPORT_INTERVAL_S)

    def send_report(self) -> None:
        report = self._build_report()
        for connection in self._connections.values():
            connection.send(report)

    def _find_first_responsive(self, candidates: Iterable[Candidate]) -> Candidate | None:
        return next((item for item in candidates if item in self._responsive), None)

    async def _stay_connected(self, candidate: Candidate) -> None:
        cell, address = candidate
        receive = partial(self._receive_messages, candidate)
        while True:
            try:
                connection = await rpc.connect(
                    address, self._get_credentials(cell), FromScheduler, receive, lambda _: None
                )
            except rpc.HandshakeError:
                await asyncio.sleep(HANDSHAKE_RETRY_S)
            except OSError:
                pass
            else:
                await self._hold_connection(candidate, connection)
            await asyncio.sleep(RECONNECT_INTERVAL_S)

    async def _hold_connection(self, candidate: Candidate, connection: rpc.Connection) -> None:
        self._connections[candidate] = connection
        try:
            connection.send(Ping("scheduler"))
            connection.send(self._build_report())
            await asyncio.wait([connection.closed])
        finally:
            connection.close()
            del self._connections[candidate]
            self._responsive.discard(candidate)

    def _receive_messages(
        self, candidate: Candidate, _connection: rpc.Connection, messages: list[FromScheduler]
    ) -> None:
        for reply in (message for message in messages if type(message) is BalancerReply):
            self._responsive.add(candidate)
            if candidate == self._find_first_responsive(self._tasks):
                self._on_reply(reply)
