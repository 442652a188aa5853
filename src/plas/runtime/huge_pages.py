"""Transparent huge pages for Python processes that access a large heap at random.

Python's allocator never asks for them. See journal/call-rate-limit.md for the alternatives.
"""

import ctypes
import functools
import re
import threading
import time
from pathlib import Path

HUGE_PAGE_MODE_PATH = Path("/sys/kernel/mm/transparent_hugepage/enabled")
COLLAPSE_INTERVAL_S = 3.0
MADV_COLLAPSE = 25
"""It copies the used pages of a range into huge pages. Linux before 6.1 rejects it."""

_HEAP_MAPPING = re.compile(rb"^(\w+)-(\w+) rw-p 0+ 00:00 0 *(?:\[heap\])?$", re.MULTILINE)


@functools.cache
def start_heap_collapse() -> None:
    """Run `collapse_heap` in a thread from now on, unless the system has disabled huge pages."""
    if HUGE_PAGE_MODE_PATH.exists() and "[never]" not in HUGE_PAGE_MODE_PATH.read_text():
        threading.Thread(target=_repeat_collapse, name="huge-pages", daemon=True).start()


def collapse_heap() -> None:
    """A range that fails, as without a free huge page, only keeps its small pages."""
    madvise = ctypes.CDLL(None).madvise
    for bounds in _HEAP_MAPPING.findall(Path("/proc/self/maps").read_bytes()):
        start, end = (int(bound, 16) for bound in bounds)
        madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), MADV_COLLAPSE)


def _repeat_collapse() -> None:
    while True:
        time.sleep(COLLAPSE_INTERVAL_S)
        collapse_heap()
