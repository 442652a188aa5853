"""Transparent huge pages for Python processes that access a large heap at random.

Python's allocator never asks for them. See journal/stream-time.md for the gain.
"""

import ctypes
import functools
import re
import threading
import time
from pathlib import Path

HUGE_PAGE_MODE_PATH = Path("/sys/kernel/mm/transparent_hugepage/enabled")
COLLAPSE_INTERVAL_S = 3.0
PASSES_PER_VISIT = 20
"""A freed arena splits its huge page, but even a call without effect interrupts all cores."""
PAGE_BYTES = 2 << 20
MAX_COPY_SHARE = 0.05
MADV_COLLAPSE = 25
"""It copies the used pages of a range into huge pages. Linux before 6.1 rejects it."""
GLIBC_ENVIRONMENT = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
"""With this, glibc's heap grows in huge pages. A process cannot set it for itself."""

_ANONYMOUS_MAPPING = re.compile(rb"^(\w+)-(\w+) rw-p 0+ 00:00 0 *$", re.MULTILINE)


@functools.cache
def start_heap_collapse() -> None:
    """Run `collapse_heap` in a thread from now on, unless the system has disabled huge pages."""
    if HUGE_PAGE_MODE_PATH.exists() and "[never]" not in HUGE_PAGE_MODE_PATH.read_text():
        threading.Thread(target=_repeat_collapse, name="huge-pages", daemon=True).start()


def collapse_heap(visited_addresses: set[int]) -> None:
    """Collapse the allocator's new arenas. A range that fails only keeps its small pages.

    Each copy blocks the page faults of all threads, so copies take a small share of the time.
    glibc's heap is left out: it holds prompts, and can grow by 100 MB/s.
    """
    madvise = ctypes.CDLL(None).madvise
    for bounds in _ANONYMOUS_MAPPING.findall(Path("/proc/self/maps").read_bytes()):
        start, end = (int(bound, 16) for bound in bounds)
        addresses = range(start + -start % PAGE_BYTES, end - PAGE_BYTES + 1, PAGE_BYTES)
        for address in set(addresses) - visited_addresses:
            visited_addresses.add(address)
            started_s = time.thread_time()
            madvise(ctypes.c_void_p(address), ctypes.c_size_t(PAGE_BYTES), MADV_COLLAPSE)
            time.sleep((time.thread_time() - started_s) / MAX_COPY_SHARE)


def _repeat_collapse() -> None:
    while True:
        visited_addresses: set[int] = set()
        for _ in range(PASSES_PER_VISIT):
            time.sleep(COLLAPSE_INTERVAL_S)
            collapse_heap(visited_addresses)
