"""Garbage collector and allocator settings for processes that hold many calls at once."""

import gc

HEAP_PRIMING_BYTES = 30 * 1024 * 1024


def configure_garbage_collector() -> None:
    """Make collections rare. Call it once the process has started up.

    Reference counting frees every per-call object, so a collection finds almost nothing, yet even
    the youngest generation holds most waiting calls. See journal/throughput.md.
    """
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)


def retain_free_heap() -> None:
    """Free one large block, which makes glibc keep twice that much free heap.

    Otherwise it returns the memory of each long prompt to the kernel, and the page faults double
    the cost of the next. See journal/gateway-prompts.md.
    """
    bytes(HEAP_PRIMING_BYTES)
