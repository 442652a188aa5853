"""Where a call that is not final has spent its time so far."""

from plas.protocol.calls import Call
from plas.scheduler.state import OpenCall
from plas.scheduler.waiters import describe_open_call


def describe_call_progress(call: OpenCall, now: float) -> Call:
    """Return `call` as clients see it, with its current phase counted until `now`."""
    description = describe_open_call(call)
    timing, attempt, admitted_at = description.timing, call.attempt, call.record.admitted_at
    timing.elapsed_s = max(0.0, now - admitted_at)
    if call.blocker_count:
        timing.dependency_wait_s = timing.elapsed_s
        return description
    timing.dependency_wait_s = max(0.0, call.runnable_at - admitted_at)
    if attempt is None:
        queued_at = call.wait_started_at if call.queued_at is None else call.queued_at
        timing.shard_queue_s += now - queued_at
    else:
        timing.engine_s = now - attempt.started_at
        timing.engine = attempt.engine.spec.name if attempt.engine else attempt.record.host
    return description
