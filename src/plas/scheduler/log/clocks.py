"""Converts the times that another scheduler has stored to the clock of their new owner."""

from plas.scheduler.state.records import ProgramRecord

MAX_HANDOVER_S = 30.0
"""Wall seconds. A longer time since the writer's last stamp is a difference between the clocks, or
an outage that does not count as a wait."""


def compute_clock_shift_s(written_at: float | None, now: float, time_scale: float) -> float:
    """Return what to add to the times of a writer whose clock last read `written_at`.

    The result is 0 if the two clocks can be equal, or if an earlier version wrote no such time.
    """
    if written_at is None or 0 <= now - written_at <= MAX_HANDOVER_S * time_scale:
        return 0.0
    return now - written_at


def shift_times(record: ProgramRecord, shift_s: float) -> None:
    record.admitted_at += shift_s
    for call in record.calls:
        call.admitted_at += shift_s
        call.wait_started_at += shift_s
