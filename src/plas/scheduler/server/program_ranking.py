"""Selects a shard's first programs in the orders of the dashboard's tables."""

from operator import attrgetter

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
        for program in dict.values(shard.programs.live)
        if program.is_batch == query.is_batch
        and (not query.model or query.model in program.members)
    ]
    waiting = list(filter(getters["wait_s"], filter(attrgetter("open_calls"), programs)))
    live_rows, waiting_rows = (
        [build_row(program, getters) for program in order.select(items, getters[order.column])]
        for order, items in ((query.order, programs), (query.waiting_order, waiting))
    )
    ended_rows = query.order.select_rows(_list_ended_rows(shard, query, now))
    return ProgramRankings(live_rows + ended_rows, waiting_rows, len(waiting))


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
