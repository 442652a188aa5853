"""Garbage collector settings for processes that hold many calls at once."""

import gc


def configure_garbage_collector() -> None:
    """Make collections rare. Call it once the process has started up.

    Reference counting frees every per-call object, so a collection finds almost nothing, yet even
    the youngest generation holds most waiting calls. See journal/throughput.md.
    """
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)
