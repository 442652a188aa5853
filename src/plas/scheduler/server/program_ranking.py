"""Selects a shard's first programs in the orders of the dashboard's tables."""

from collections.abc import Callable, Generator, Iterable, Iterator
from operator import attrgetter, itemgetter
from typing import Any

from plas.protocol.routing import get_public_id
from plas.protocol.statistics import (
    SLOWDOWN_WINDOW_S,
    ProgramOrder,
    ProgramQuery,
    ProgramRankings,
    ProgramRow,
)
from plas.scheduler.core.admission_queue import WaitingProgram
from plas.scheduler.shard import Shard
from plas.scheduler.state.entities import Program
from plas.scheduler.state.program_rows import ColumnGetters, build_row, create_column_getters

CHUNK_LENGTH = 1024
"""The programs and open calls of one step of a scan."""


def iterate_chunks(programs: Iterable[Program]) -> Iterator[list[Program]]:
    """The shard can change between two chunks. They omit the programs that have left it."""
    chunk, length = [], 0
    for program in filter(attrgetter("is_live"), list(programs)):
        chunk.append(program)
        length += 1 + len(program.open_calls)
        if length >= CHUNK_LENGTH:
            yield chunk
            chunk, length = [], 0
    yield chunk


class _Leaders:
    """The first programs in one order, each with the value that it had in its chunk."""

    def __init__(self, order: ProgramOrder) -> None:
        self._order = order
        self.items: list[tuple[Any, Program]] = []

    def add_programs(self, programs: list[Program], getters: ColumnGetters) -> None:
        items = zip(map(getters[self._order.column], programs), programs, strict=True)
        self.items = self._order.select([*self.items, *items], itemgetter(0))


def rank_programs(
    shard: Shard, query: ProgramQuery, read_clock: Callable[[], float]
) -> Generator[None, None, ProgramRankings]:
    """Every live program is compared: a sample would miss the few that are slow."""

    def create_getters() -> ColumnGetters:
        pools = shard.pools.by_model
        return create_column_getters(
            lambda program: pools[program.get_member().model].statistics.mean_call_s, read_clock()
        )

    live, waiting, waiting_count = _Leaders(query.order), _Leaders(query.waiting_order), 0
    for chunk in iterate_chunks(shard.programs.live.values()):
        getters = create_getters()
        programs = [
            program
            for program in chunk
            if program.record.is_batch == query.is_batch
            and (not query.model or query.model in program.members)
        ]
        live.add_programs(programs, getters)
        programs = list(filter(getters["wait_s"], filter(attrgetter("open_calls"), programs)))
        waiting.add_programs(programs, getters)
        waiting_count += len(programs)
        yield
    rankings = ProgramRankings([], [], waiting_count)
    for leaders, rows in ((live, rankings.rows), (waiting, rankings.waiting_rows)):
        for chunk in iterate_chunks(map(itemgetter(1), leaders.items)):
            getters = create_getters()
            rows += (build_row(program, getters) for program in chunk)
            yield
    rankings.rows += query.order.select_rows(_list_ended_rows(shard, query, read_clock()))
    first_rows: list[ProgramRow] = []
    first_waiting_rows: list[ProgramRow] = []
    queued = shard.admission_queue.list_programs() if query.is_batch else []
    for start in range(0, len(queued), CHUNK_LENGTH):
        rows = _list_queued_rows(queued[start : start + CHUNK_LENGTH], query, read_clock())
        first_rows = query.order.select_rows(first_rows + rows)
        first_waiting_rows = query.waiting_order.select_rows(first_waiting_rows + rows)
        rankings.waiting_count += len(rows)
        yield
    rankings.rows += first_rows
    rankings.waiting_rows += first_waiting_rows
    return rankings


def _list_queued_rows(
    programs: list[WaitingProgram], query: ProgramQuery, now: float
) -> list[ProgramRow]:
    """Return the rows of batch programs that wait for admission."""
    rows = []
    for waiting in programs:
        (pool, tenant), wait_s = waiting.queue_key, now - waiting.started_at
        if query.model in ("", pool.model):
            names = tenant, get_public_id(waiting.program.program_id), (pool.model,)
            slowdown = 1 + wait_s / pool.statistics.mean_call_s
            rows.append(ProgramRow(*names, "awaiting admission", 0, 0, wait_s, slowdown, wait_s))
    return rows


def _list_ended_rows(shard: Shard, query: ProgramQuery, now: float) -> list[ProgramRow]:
    """A program that has left memory more than once has its latest row."""
    rows = {
        key: row
        for pool in shard.pools
        for interval in pool.statistics.list_intervals(SLOWDOWN_WINDOW_S, now)
        for _, key, _, row in interval.slowest_programs[query.is_batch]
        if key not in shard.programs.live and (not query.model or query.model in row.models)
    }
    return list(rows.values())
