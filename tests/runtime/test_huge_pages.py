import ctypes
import mmap
import re
import subprocess
import sys
import threading

import pytest

from plas.runtime import huge_pages

MEASURE_HEAP = """
from pathlib import Path
from plas.runtime.huge_pages import collapse_heap
objects = [float(index) for index in range(1_000_000)]
collapse_heap(set())
assert sum(objects) == 499_999_500_000
print(Path("/proc/self/smaps_rollup").read_text())
"""


def can_collapse_pages():
    with mmap.mmap(-1, 4 << 20, mmap.MAP_PRIVATE) as memory:
        memory.write(bytes(len(memory)))
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)))
        size = ctypes.c_size_t(len(memory))
        return ctypes.CDLL(None).madvise(address, size, huge_pages.MADV_COLLAPSE) == 0


@pytest.mark.skipif(not can_collapse_pages(), reason="the kernel has no MADV_COLLAPSE or huge page")
def test_small_objects_move_to_huge_pages():
    output = subprocess.check_output([sys.executable, "-c", MEASURE_HEAP], text=True)
    assert int(re.search(r"AnonHugePages: +(\d+) kB", output)[1]) > 16_000


@pytest.mark.parametrize(
    ("mode", "is_enabled"),
    [("always [madvise] never", True), ("always madvise [never]", False), (None, False)],
)
def test_collapse_obeys_the_system_setting(tmp_path, monkeypatch, mode, is_enabled):
    mode_path, started_threads = tmp_path / "enabled", []
    if mode is not None:
        mode_path.write_text(mode)
    with monkeypatch.context() as patch:
        patch.setattr(huge_pages, "HUGE_PAGE_MODE_PATH", mode_path)
        patch.setattr(threading.Thread, "start", lambda thread: started_threads.append(thread))
        huge_pages.start_heap_collapse.__wrapped__()
    assert len(started_threads) == is_enabled
