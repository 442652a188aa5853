"""Garbage collector settings for processes that hold many calls at once."""

import gc


def configure_garbage_collector() -> None:
    """Keep pauses short. Call it once the process has started up.

    Reference counting frees every per-call object, so collections find almost nothing. Small young
    generations keep each pause to milliseconds, and a full collection, which would traverse every
    waiting call, needs a net growth of millions of objects. See journal/throughput.md.
    """
    gc.freeze()
    gc.set_threshold(2000, 2, 1000)
