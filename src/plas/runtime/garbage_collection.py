"""Garbage collector and allocator settings for processes that hold many calls at once."""

import asyncio
import gc
from collections.abc import Callable

HEAP_PRIMING_BYTES = 30 * 1024 * 1024
COLLECTION_INTERVAL_S = 2.0
COLLECTED_GROWTH_COUNT = 50_000


def configure_garbage_collector(growth_count: int = COLLECTED_GROWTH_COUNT) -> None:
    """Make collections rare. Call it once the process has started up.

    Reference counting frees every per-call object, so a collection finds almost nothing, yet even
    the youngest generation holds most waiting calls. See journal/throughput.md.
    A collection starts once the tracked objects have grown by `growth_count`. The middle generation
    stays small, so that its collection during a burst of calls takes no more than a few of those.
    """
    gc.freeze()
    gc.set_threshold(growth_count, 2, 700)


async def collect_discarded_objects(get_discard_count: Callable[[], int]) -> None:
    """Run a full collection after each rise of the count, since the thresholds would take days.

    It waits for an interval, in which pending operations release the objects. Runs until cancelled.
    """
    collected_count = 0
    while True:
        discard_count = get_discard_count()
        await asyncio.sleep(COLLECTION_INTERVAL_S)
        if discard_count > collected_count:
            collected_count = discard_count
            gc.collect()


def retain_free_heap() -> None:
    """Free one large block, which makes glibc keep twice that much free heap.

    Otherwise it returns the memory of each long prompt to the kernel, and the page faults double
    the cost of the next. See journal/gateway-prompts.md.
    """
    bytes(HEAP_PRIMING_BYTES)
