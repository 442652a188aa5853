"""A program's slowdown and wait, and its row in the dashboard. Times are model seconds."""

from collections.abc import Callable
from operator import attrgetter
from typing import Any

from plas.protocol.routing import get_public_id
from plas.protocol.statistics import ProgramRow
from plas.scheduler.state.entities import CallPhase, OpenCall, Program

MAX_REPORT_INTERVAL_S = 60.0
"""A call that generates tokens reports its progress within this time."""

ColumnGetters = dict[str, Callable[[Program], Any]]


def estimate_slowdown(program: Program) -> float | None:
    """Return the program's elapsed time, rejections included, over its time on an idle fleet."""
    elapsed_s = program.last_active_at - program.record.admitted_at
    if elapsed_s <= program.record.delay_s or program.is_deleted:
        return None
    return (program.record.rejected_s + elapsed_s) / (elapsed_s - program.record.delay_s)


def estimate_open_slowdown(program: Program, mean_call_s: float, now: float) -> float:
    """Return the slowdown if the program's open calls wait no more, and are its last ones.

    They are taken to run for `mean_call_s`, unless they have already run for longer.
    """
    open_s = now - program.last_active_at
    calls = (call for call in program.open_calls.values() if call.phase is not CallPhase.BLOCKED)
    waited_s = min(open_s, min((_compute_known_wait_s(call, now) for call in calls), default=0.0))
    delay_s = program.record.delay_s + waited_s
    alone_s = max(0.0, program.last_active_at - program.record.admitted_at - program.record.delay_s)
    alone_s += max(open_s - waited_s, mean_call_s)
    return 1 + (program.record.rejected_s + delay_s) / alone_s


def _compute_known_wait_s(call: OpenCall, now: float) -> float:
    times = call.sum_phase_times(now)
    return max(
        times.shard_queue_s + times.earlier_queue_s,
        now - call.wait_started_at - MAX_REPORT_INTERVAL_S,
    )


def _measure_wait_s(call: OpenCall, now: float) -> float:
    """An engine does not say which of its calls wait, so there this is an upper bound."""
    if call.phase is CallPhase.BLOCKED:
        return 0.0
    wait_s = now - call.wait_started_at
    status = call.attempt.engine.status if call.attempt and call.attempt.engine else None
    if call.attempt is None or wait_s > MAX_REPORT_INTERVAL_S or (status and status.waiting_count):
        return wait_s
    return 0.0


def _get_state(program: Program) -> str:
    if program.open_calls:
        return "on engine" if program.attempts else "in shard"
    return "idle" if program.expects_calls() else "ended"


def create_column_getters(get_mean_call_s: Callable[[Program], float], now: float) -> ColumnGetters:
    """Return a function for each field of `ProgramRow`, so that a ranking computes only one."""

    def measure_elapsed_s(program: Program) -> float:
        ended_at = now if program.open_calls else program.last_active_at
        return program.record.rejected_s + ended_at - program.record.admitted_at

    def measure_slowdown(program: Program) -> float:
        if program.open_calls:
            return estimate_open_slowdown(program, get_mean_call_s(program), now)
        return estimate_slowdown(program) or 1.0

    def measure_wait_s(program: Program) -> float:
        return max([_measure_wait_s(call, now) for call in program.open_calls.values()] or [0.0])

    return {
        "tenant": attrgetter("tenant"),
        "program_id": lambda program: get_public_id(program.program_id),
        "models": lambda program: tuple(program.members),
        "state": _get_state,
        "call_count": attrgetter("record.call_count"),
        "service_us": attrgetter("record.attained_service_us"),
        "elapsed_s": measure_elapsed_s,
        "slowdown": measure_slowdown,
        "wait_s": measure_wait_s,
        "is_batch": attrgetter("record.is_batch"),
    }


def build_row(program: Program, getters: ColumnGetters) -> ProgramRow:
    return ProgramRow(**{name: get_value(program) for name, get_value in getters.items()})
