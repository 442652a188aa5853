"""Garbage collector and allocator settings for processes that hold many calls at once."""

import gc
import sys
from collections.abc import Callable

from plas.runtime.timers import sleep_aligned

HEAP_PRIMING_BYTES = 30 * 1024 * 1024
COLLECTION_INTERVAL_S = 1.0
YOUNG_GROWTH_COUNT = 20_000
"""This growth of the tracked objects starts a young collection before the interval ends."""
INTERVALS_PER_HEAP_CHECK = 3
HEAP_GROWTH_RATIO = 1.5
GROWN_CHECK_COUNT = 100
"""A full collection follows this many consecutive checks above `HEAP_GROWTH_RATIO`."""
DISABLED_THRESHOLD = 2**31 - 1


def configure_garbage_collector() -> None:
    """Make collections rare. Call it once the process has started up.

    Reference counting frees every per-call object, so a collection finds almost nothing, yet even
    the youngest generation holds most waiting calls. See journal/throughput.md.
    """
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)


async def run_collections(get_discard_count: Callable[[], int] = lambda: 0) -> None:
    """Keep the collections of a node short, until cancelled. See journal/event-budgets.md.

    A young collection visits only the objects of one interval. A full one cannot be divided, so it
    runs only after lasting growth of the heap, which bounds the memory of older cycles, and after a
    rise of `get_discard_count`. It then waits for pending operations to release the objects.
    """
    gc.set_threshold(YOUNG_GROWTH_COUNT, 0, DISABLED_THRESHOLD)
    collected_count = grown_count = 0
    min_block_count = sys.getallocatedblocks()
    while True:
        discard_count = get_discard_count()
        for _ in range(INTERVALS_PER_HEAP_CHECK):
            await sleep_aligned(COLLECTION_INTERVAL_S)
            gc.collect(1)
        block_count = sys.getallocatedblocks()
        min_block_count = min(min_block_count, block_count)
        grown_count = grown_count + 1 if block_count > HEAP_GROWTH_RATIO * min_block_count else 0
        if discard_count > collected_count or grown_count >= GROWN_CHECK_COUNT:
            gc.collect()
            collected_count, grown_count = discard_count, 0
            min_block_count = sys.getallocatedblocks()


def retain_free_heap() -> None:
    """Free one large block, which makes glibc keep twice that much free heap.

    Otherwise it returns the memory of each long prompt to the kernel, and the page faults double
    the cost of the next. See journal/gateway-prompts.md.
    """
    bytes(HEAP_PRIMING_BYTES)
