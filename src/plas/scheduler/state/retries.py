"""Limits on the attempts of a call that real servers fail, reject or crash on."""

import msgspec

from plas.protocol.engines import OVERLOAD_STATUSES, SERVER_QUEUE_CAUSE, Finished
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE
from plas.scheduler.state.entities import OpenCall

MIN_ERROR_COUNT = 6
"""An error is a call's answer once healthy servers have given it this many times in a row. The
count restarts whenever other calls show that the fleet is the cause."""
MAX_ERROR_COUNT = 16
"""A call fails at this many errors in any case, since several calls can each cause their own."""
IMMEDIATE_RETRY_COUNT = 2
MAX_RETRY_DELAY_S = 30.0
"""Later retries wait for 2 s, and then twice as long each time."""
UNANSWERED_STATUSES = (None, 502, 504)
AMBIGUOUS_ERROR_TIMEOUT_S = 90.0
"""A reset, a timeout or a proxy's error must also recur for this long, as must an error while other
calls fail too."""
RETRY_ERROR_WINDOW_S = 5.0
"""A call counts as failing until this long after its retry is due."""
OUTAGE_CALL_COUNT = 8
"""If this many calls fail and no later request completes, the fleet is the cause."""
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


class PoolOutcomes(msgspec.Struct):
    """What the other calls of a model show about the cause of one call's failures."""

    retry_times: dict[tuple[str, str], float] = {}
    """By the program's key and the ID of each call that is failing."""
    completed_started_at: float = 0.0
    """The latest start of a completed attempt. A fault can spare earlier requests."""
    rejection_recovered_at: float = 0.0
    error_recovered_at: float = 0.0
    """When a call has last completed after a 429 or 503, and after another error."""

    def record_completion(self, call: OpenCall, report: Finished, now: float) -> None:
        self.completed_started_at = max(self.completed_started_at, now - report.engine_s)
        if report.was_rejected or call.rejection_count:
            self.rejection_recovered_at = now
        if call.error_count:
            self.retry_times.pop((call.program.key, call.record.call_id), None)
            self.error_recovered_at = now

    def count_failing_calls(self, now: float) -> int:
        """Return at most `OUTAGE_CALL_COUNT`. A call that has not failed again can be cancelled."""
        call_count, expired_keys = 0, []
        for key, retry_at in self.retry_times.items():
            if now > retry_at + RETRY_ERROR_WINDOW_S:
                expired_keys.append(key)
            elif (call_count := call_count + 1) == OUTAGE_CALL_COUNT:
                break
        for key in expired_keys:
            del self.retry_times[key]
        return call_count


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


def record_failure(call: OpenCall, report: Finished, pool: PoolOutcomes, now: float) -> bool:
    """Count an attempt that has ended without a result. Return whether `call` may have another.

    A loss must have been counted by `record_loss`.
    """
    if report.outcome in LOSS_OUTCOMES:
        return call.loss_count < MAX_LOSS_COUNT
    if report.outcome == "errored" and report.error_status in OVERLOAD_STATUSES:
        if not call.rejection_count or pool.rejection_recovered_at > call.first_rejected_at:
            call.rejection_count, call.first_rejected_at = 0, now
        call.rejection_count += 1
        has_timed_out = now - call.first_rejected_at >= REJECTION_TIMEOUT_S
        return not (has_timed_out and call.rejection_count >= MIN_REJECTION_COUNT)
    if report.outcome == "errored":
        return _record_error(call, report.error_status, pool, now)
    if report.finish_reason not in (SERVER_QUEUE_CAUSE, WAIT_TIMEOUT_CAUSE):
        call.discarded_count += bool(report.service_us or report.unconfirmed_service_us)
    return True


def _record_error(call: OpenCall, status: int | None, pool: PoolOutcomes, now: float) -> bool:
    """Set `call.retry_at`, and return whether the fleet can still be the cause of the errors."""
    pool.retry_times[key := (call.program.key, call.record.call_id)] = now
    failing_call_count = pool.count_failing_calls(now)
    failing_since = max(call.first_errored_at, now - MAX_RETRY_DELAY_S)
    has_later_completion = pool.completed_started_at > failing_since
    is_outage = failing_call_count >= OUTAGE_CALL_COUNT and not has_later_completion
    if not call.error_count or is_outage or pool.error_recovered_at > call.first_errored_at:
        call.repeated_error_count, call.first_errored_at = 0, now
    call.error_count += 1
    call.repeated_error_count += 1
    if call.error_count > IMMEDIATE_RETRY_COUNT:
        call.retry_at = now + min(1 << call.error_count - IMMEDIATE_RETRY_COUNT, MAX_RETRY_DELAY_S)
    is_ambiguous = status in UNANSWERED_STATUSES or failing_call_count > 1
    has_timed_out = now - call.first_errored_at >= is_ambiguous * AMBIGUOUS_ERROR_TIMEOUT_S
    is_answer = has_timed_out and call.repeated_error_count >= MIN_ERROR_COUNT
    if is_answer or call.error_count >= MAX_ERROR_COUNT:
        del pool.retry_times[key]
        return False
    pool.retry_times[key] = max(call.retry_at, now)
    return True
