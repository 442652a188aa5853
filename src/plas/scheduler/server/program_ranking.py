"""Selects a shard's first programs in the orders of the dashboard's tables."""

from collections.abc import Callable, Container, Generator, Iterable, Iterator
from itertools import chain, islice
from operator import attrgetter, itemgetter
from typing import Any

from plas.protocol.routing import get_public_id, split_program_key
from plas.protocol.statistics import (
    SLOWDOWN_WINDOW_S,
    ProgramOrder,
    ProgramQuery,
    ProgramRankings,
    ProgramRow,
)
from plas.scheduler.core.statistics import RejectedWait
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

    live, waiting_count = _Leaders(query.order), 0
    waiting = [_Leaders(query.waiting_order), _Leaders(query.waiting_order)]  # By `is_batch`.
    rejected_waits = {
        key: wait
        for key, wait in shard.statistics.get_rejected_waits(read_clock()).items()
        if query.model in ("", wait.model)
    }
    for chunk in iterate_chunks(shard.programs.live.values()):
        getters = create_getters()
        chunk = [program for program in chunk if not query.model or query.model in program.members]
        chunk = [program for program in chunk if program.key not in rejected_waits]
        for is_batch, leaders in enumerate(waiting):
            programs = [program for program in chunk if program.record.is_batch == is_batch]
            if is_batch == query.is_batch:
                live.add_programs(programs, getters)
            programs = list(filter(getters["wait_s"], filter(attrgetter("open_calls"), programs)))
            leaders.add_programs(programs, getters)
            waiting_count += len(programs)
        yield
    rankings = ProgramRankings([], [], waiting_count)
    for leaders in (live, *waiting):
        rows = rankings.rows if leaders is live else rankings.waiting_rows
        for chunk in iterate_chunks(map(itemgetter(1), leaders.items)):
            getters = create_getters()
            rows += (build_row(program, getters) for program in chunk)
            yield
    ended_rows = _list_ended_rows(shard, query, rejected_waits, read_clock())
    rankings.rows += query.order.select_rows(ended_rows)
    first_rows: list[ProgramRow] = []
    first_waiting_rows: list[list[ProgramRow]] = [[], []]
    for rows in chain(
        _iterate_unadmitted_rows(shard, query, read_clock),
        _iterate_rejected_rows(shard, rejected_waits, read_clock()),
    ):
        for is_batch, leading_rows in enumerate(first_waiting_rows):
            class_rows = [row for row in rows if row.is_batch == is_batch]
            if is_batch == query.is_batch:
                first_rows = query.order.select_rows(first_rows + class_rows)
            leading_rows[:] = query.waiting_order.select_rows(leading_rows + class_rows)
        rankings.waiting_count += len(rows)
        yield
    rankings.rows += first_rows
    rankings.waiting_rows += chain(*first_waiting_rows)
    return rankings


def _iterate_unadmitted_rows(
    shard: Shard, query: ProgramQuery, read_clock: Callable[[], float]
) -> Iterator[list[ProgramRow]]:
    """Yield chunks of the new programs that wait in the admission queue, or retry a rejection."""
    queued = shard.admission_queue.list_programs()
    rejected, now = shard.statistics.list_rejected_programs(), read_clock()
    waits = chain(
        ((item.program.key, item.queue_key[0].model, item.started_at, True) for item in queued),
        (
            (key, item.rejections.model, item.rejections.first_rejected_at, item.is_batch)
            for key, item in rejected
            if now <= item.expires_at and not item.is_exported
        ),
    )
    while chunk := list(islice(waits, CHUNK_LENGTH)):
        rows = []
        for key, model, started_at, is_batch in chunk:
            if query.model in ("", model) and (pool := shard.pools.by_model.get(model)):
                (tenant, program_id), wait_s = split_program_key(key), now - started_at
                names = tenant, get_public_id(program_id), (model,)
                times = wait_s, 1 + wait_s / pool.statistics.mean_call_s, wait_s
                rows.append(ProgramRow(*names, "awaiting admission", 0, 0, *times, is_batch))
        yield rows


def _iterate_rejected_rows(
    shard: Shard, rejected_waits: dict[str, RejectedWait], now: float
) -> Iterator[list[ProgramRow]]:
    """Yield chunks of the admitted programs that retry a call. They need not be live."""
    items = iter(rejected_waits.items())
    while chunk := list(islice(items, CHUNK_LENGTH)):
        rows = []
        for key, wait in chunk:
            if pool := shard.pools.by_model.get(wait.model):
                (tenant, program_id), record = split_program_key(key), wait.record
                names = tenant, get_public_id(program_id), (wait.model,)
                elapsed_s = record.rejected_s + now - record.admitted_at
                alone_s = wait.rejected_at - record.admitted_at - record.delay_s
                slowdown = 1 + (elapsed_s - alone_s) / max(alone_s, pool.statistics.mean_call_s)
                totals, is_batch = (record.call_count, record.attained_service_us), record.is_batch
                times = elapsed_s, slowdown, now - wait.started_at
                rows.append(ProgramRow(*names, "awaiting admission", *totals, *times, is_batch))
        yield rows


def _list_ended_rows(
    shard: Shard, query: ProgramQuery, omitted_keys: Container[str], now: float
) -> list[ProgramRow]:
    """A program that has left memory more than once has its latest row."""
    rows = {
        key: row
        for pool in shard.pools
        for interval in pool.statistics.list_intervals(SLOWDOWN_WINDOW_S, now)
        for _, key, _, row in interval.slowest_programs[query.is_batch]
        if key not in shard.programs.live and key not in omitted_keys
        if not query.model or query.model in row.models
    }
    return list(rows.values())
