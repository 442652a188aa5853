"""What the loss of a real server's request means for the streams that have shown its output.

Another request starts from the beginning, and repeats that output only if it is deterministic.
"""

from plas.scheduler.state.entities import Attempt, Waiter


def list_started_streams(attempt: Attempt) -> list[Waiter]:
    """Return the streams that have got output of `attempt`, if it runs on a real server.

    After a takeover, `attempt.engine` is None until the host reports.
    """
    call, engine = attempt.call, attempt.engine
    if call is None or (engine is not None and not engine.spec.is_server):
        return []
    return [item for item in call.streams if item.previewed_id == attempt.record.attempt_id]


def may_have_started_stream(attempt: Attempt) -> bool:
    """A stream that no gateway watches can be open on one that is cut off with the host."""
    call = attempt.call
    is_unwatched = call is not None and not (call.waiters or call.dependents)
    return (is_unwatched and attempt.record.is_server_stream) or bool(list_started_streams(attempt))
