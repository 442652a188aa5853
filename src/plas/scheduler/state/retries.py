"""Limits on the attempts of a call that real servers fail, reject or crash on."""

from plas.protocol.engines import OVERLOAD_STATUSES, SERVER_QUEUE_CAUSE, Finished
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE
from plas.scheduler.state.entities import OpenCall

MAX_SERVER_ERRORS = 3
"""A call fails once healthy servers have answered it with an error this many times."""
MIN_REJECTION_COUNT = 5
REJECTION_TIMEOUT_S = 90.0
"""A call fails once servers that accept other requests have answered it with 429 or 503 this many
times and for this long, which exceeds the window of a rate limit per minute. Both restart when a
rejected call completes, which shows that the calls compete for a limit and can pass it later."""
LOSS_OUTCOMES = ("lost", "interrupted")
ISOLATION_LOSS_COUNT = 6
"""Calls that have been lost this often run one at a time. Further losses then count only against
the call that causes them, and not against those that have shared its engines."""
STRICT_ISOLATION_LOSS_COUNT = 12
"""Below this count, the isolation of a call ends when it is due for promotion (P5). From
this count on, each loss starts another isolation, and counts only if the call ran in isolation."""
MAX_LOSS_COUNT = 16
"""A call that has been lost this often is taken for the cause, and fails."""


def needs_isolation(call: OpenCall, promotion_threshold_s: float, now: float) -> bool:
    if call.loss_count >= STRICT_ISOLATION_LOSS_COUNT:
        # The isolation grows until it outlasts the time in which a call crashes its server.
        return now - call.lost_at < promotion_threshold_s * (1 << call.shared_loss_count)
    is_overdue = now - call.wait_started_at >= promotion_threshold_s
    return call.loss_count >= ISOLATION_LOSS_COUNT and not is_overdue


def record_loss(call: OpenCall, was_isolated: bool, now: float) -> None:
    call.lost_at = now
    if was_isolated or call.loss_count < STRICT_ISOLATION_LOSS_COUNT:
        call.loss_count += 1
    else:
        call.shared_loss_count += 1


def is_recovery(call: OpenCall, report: Finished) -> bool:
    """Return whether `report` completes a call that a server has answered with 429 or 503."""
    return report.outcome == "completed" and (report.was_rejected or call.rejection_count > 0)


def record_failure(call: OpenCall, report: Finished, recovered_at: float, now: float) -> bool:
    """Count an attempt that has ended without a result. Return whether `call` may have another.

    `recovered_at` is the latest time at which a call has completed after a 429 or 503. A loss
    must have been counted by `record_loss`.
    """
    if report.outcome in LOSS_OUTCOMES:
        return call.loss_count < MAX_LOSS_COUNT
    if report.outcome == "errored" and report.error_status in OVERLOAD_STATUSES:
        if not call.rejection_count or recovered_at > call.first_rejected_at:
            call.rejection_count, call.first_rejected_at = 0, now
        call.rejection_count += 1
        has_timed_out = now - call.first_rejected_at >= REJECTION_TIMEOUT_S
        return not (has_timed_out and call.rejection_count >= MIN_REJECTION_COUNT)
    elif report.outcome == "errored":
        call.error_count += 1
    elif report.finish_reason not in (SERVER_QUEUE_CAUSE, WAIT_TIMEOUT_CAUSE):
        call.discarded_count += bool(report.service_us or report.unconfirmed_service_us)
    return call.error_count < MAX_SERVER_ERRORS
