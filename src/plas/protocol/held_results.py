"""What a `Snapshot` says of a result that follows it."""

from plas.protocol.engines import Finished, Progress


def describe_held_result(result: Finished) -> Progress:
    """For the owner, the attempt runs until its result arrives."""
    work = result.service_us, result.prefill_tokens, result.decode_tokens
    return Progress(
        result.engine, result.attempt_id, *work, 0, "", cached_tokens=result.cached_tokens
    )
