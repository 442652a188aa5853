"""Answers `GetStats`. Queries that visit all live programs share a scan of many events."""

import math
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator

import msgspec

from plas.protocol.failures import record_failure
from plas.protocol.rpc import Connection
from plas.protocol.statistics import GetStats, ProgramQuery
from plas.runtime.budget import BUDGET_S, CpuBudget
from plas.scheduler.server.stats_reply import ProgramScan, scan_programs
from plas.scheduler.shard import Shard

MAX_WAIT_S = 0.4
"""A gateway takes a shard for unreachable after 1 s, so a query then gets the previous scan."""
MAX_SCAN_AGE_S = 60.0
MAX_CACHED_SCANS = 64
PAUSE_PER_SCAN_S = 4.0
"""Scans that exceed one budget take at most a fifth of the core."""

ScanKey = tuple[int, int, bool, ProgramQuery | None]
"""A shard's index and epoch, `GetStats.include_activity` and `GetStats.program_query`."""


class Query(msgspec.Struct, gc=False):
    connection: Connection
    shard: Shard
    request: GetStats
    received_at: float

    def get_key(self) -> ScanKey:
        request = self.request
        return self.shard.index, self.shard.epoch, request.include_activity, request.program_query


class _RunningScan(msgspec.Struct):
    query: Query
    result: ProgramScan
    steps: Iterator[None]
    started_at: float
    cpu_s: float = 0.0


class StatsQueries:
    """`send_stats` gets None for a scan that has failed."""

    def __init__(
        self,
        send_stats: Callable[[Query, ProgramScan | None], None],
        read_clock: Callable[[], float],
    ) -> None:
        self._send_stats = send_stats
        self._read_clock = read_clock
        self._waiting: dict[ScanKey, deque[Query]] = {}
        self._scans: OrderedDict[ScanKey, tuple[float, ProgramScan | None]] = OrderedDict()
        """The last scan of each key, with the time of its start."""
        self._running: _RunningScan | None = None
        self._next_scan_at = 0.0

    def add_query(self, connection: Connection, shard: Shard, request: GetStats) -> None:
        query = Query(connection, shard, request, time.monotonic())
        if request.include_activity or request.program_query is not None:
            self._waiting.setdefault(query.get_key(), deque()).append(query)
        else:
            self._send_stats(query, ProgramScan())

    def answer_queries(self) -> bool:
        """Work for one budget. Return whether the next event should continue."""
        if not (self._waiting or self._running):
            return False
        budget = CpuBudget()
        while not self._send_due_replies(budget):
            if self._running is None:
                if not self._waiting or time.monotonic() < self._next_scan_at:
                    return False
                self._running = self._start_scan(next(iter(self._waiting.values()))[0])
            if not self._continue_scan(self._running, budget):
                break
        return True

    def _send_due_replies(self, budget: CpuBudget) -> bool:
        """Return whether `budget` is spent."""
        now = time.monotonic()
        for key, queries in list(self._waiting.items()):
            started_at, scan = self._scans.get(key, (-math.inf, None))
            if started_at < now - MAX_SCAN_AGE_S:
                scan = ProgramScan()
            while queries and queries[0].received_at <= max(started_at, now - MAX_WAIT_S):
                if len(queries) == 1:
                    del self._waiting[key]
                self._send_stats(queries.popleft(), scan)
                if budget.is_spent():
                    return True
        return False

    def _start_scan(self, query: Query) -> _RunningScan:
        result = ProgramScan()
        steps = scan_programs(query.shard, query.request, self._read_clock, result)
        return _RunningScan(query, result, steps, time.monotonic())

    def _continue_scan(self, scan: _RunningScan, budget: CpuBudget) -> bool:
        """Return whether the scan has ended."""
        initial_s = budget.measure_used_s()
        result: ProgramScan | None = scan.result
        try:
            has_ended = not any(budget.is_spent() for _ in scan.steps)
        except Exception as error:
            record_failure("statistics", f"the scan of shard {scan.query.shard.index}", error)
            has_ended, result = True, None
        scan.cpu_s += budget.measure_used_s() - initial_s
        if has_ended:
            self._running, key = None, scan.query.get_key()
            self._scans.pop(key, None)
            self._scans[key] = scan.started_at, result
            if len(self._scans) > MAX_CACHED_SCANS:
                self._scans.popitem(last=False)
            if scan.cpu_s > BUDGET_S:
                self._next_scan_at = time.monotonic() + PAUSE_PER_SCAN_S * scan.cpu_s
        return has_ended
