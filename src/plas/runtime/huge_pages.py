"""Transparent huge pages for Python processes that access a large heap at random."""

import os
import platform
from pathlib import Path

HUGE_PAGE_MODE_PATH = Path("/sys/kernel/mm/transparent_hugepage/enabled")
MIN_GLIBC_VERSION = (2, 35)
# Python's own allocator never asks for huge pages, and glibc's does only with this tunable.
# The other two make `malloc` nearly as fast for small objects, and retain at most 34 MB per thread.
_TUNABLES = "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=1024:glibc.malloc.mxfast=0"
_VARIABLES = {"PYTHONMALLOC": "malloc", "GLIBC_TUNABLES": _TUNABLES}


def build_huge_page_environment() -> dict[str, str]:
    """Return the variables to add for a child process. See journal/engine-host.md for the gain.

    There are none if the system lacks support, or if the user has set one of them.
    """
    library, version = platform.libc_ver()
    if library != "glibc" or tuple(map(int, version.split(".")[:2])) < MIN_GLIBC_VERSION:
        return {}
    try:
        is_disabled = "[never]" in HUGE_PAGE_MODE_PATH.read_text()
    except OSError:
        return {}
    return {} if is_disabled or _VARIABLES.keys() & os.environ.keys() else dict(_VARIABLES)
