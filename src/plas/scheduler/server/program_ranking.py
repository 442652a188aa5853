"""Selects a shard's first programs in the orders of the dashboard's tables."""

from operator import attrgetter

from plas.protocol.routing import get_public_id
from plas.protocol.statistics import (
    SLOWDOWN_WINDOW_S,
    ProgramQuery,
    ProgramRankings,
    ProgramRow,
)
from plas.scheduler.shard import Shard
from plas.scheduler.state.program_rows import build_row, create_column_getters


def rank_programs(shard: Shard, query: ProgramQuery, now: float) -> ProgramRankings:
    """Every live program is compared: a sample would miss the few that are slow."""
    pools = shard.pools.by_model
    getters = create_column_getters(
        lambda program: pools[program.get_member().model].statistics.mean_call_s, now
    )
    programs = [
        program
        for program in shard.programs.live.values()
        if program.record.is_batch == query.is_batch
        and (not query.model or query.model in program.members)
    ]
    waiting = list(filter(getters["wait_s"], filter(attrgetter("open_calls"), programs)))
    live_rows, waiting_rows = (
        [build_row(program, getters) for program in order.select(items, getters[order.column])]
        for order, items in ((query.order, programs), (query.waiting_order, waiting))
    )
    ended_rows = query.order.select_rows(_list_ended_rows(shard, query, now))
    queued_rows = _list_queued_rows(shard, query, now)
    return ProgramRankings(
        live_rows + ended_rows + query.order.select_rows(queued_rows),
        waiting_rows + query.waiting_order.select_rows(queued_rows),
        len(waiting) + len(queued_rows),
    )


def _list_queued_rows(shard: Shard, query: ProgramQuery, now: float) -> list[ProgramRow]:
    """Return the rows of the batch programs that wait for admission."""
    rows = []
    for waiting in shard.admission_queue.list_programs() if query.is_batch else ():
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
