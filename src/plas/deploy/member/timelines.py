"""Repairs the WAL of a stopped member whose switch to a new timeline was interrupted.

Otherwise PostgreSQL cannot replay that WAL without a primary, and the election lacks the member.
"""

import os
import re
import sys
from contextlib import suppress
from pathlib import Path

SEGMENT_BYTES = 16 << 20
PAGE_BYTES = 8 << 10
_SWITCH_PATTERN = re.compile(r"(\d+)\t([0-9A-F]+)/([0-9A-F]+)\t")


def repair_timeline_switch(wal_directory: Path) -> None:
    paths = list(wal_directory.glob("[0-9A-F]*"))
    last_timeline = max((path.name[:8] for path in paths if not path.suffix), default="F")
    for path in paths:
        # WAL that has diverged does not replay beside the history of a later timeline.
        if path.suffix == ".history" and path.stem > last_timeline:
            path.unlink()
    with suppress(FileNotFoundError):
        _complete_first_segment(wal_directory, last_timeline)


def _complete_first_segment(wal_directory: Path, timeline: str) -> None:
    """Copy the WAL before the switch to `timeline` from the segment of its parent.

    A standby receives that WAL a second time. PostgreSQL reads only the new timeline's segment,
    even if that transfer has not ended.
    """
    history = (wal_directory / f"{timeline}.history").read_text(errors="replace")
    if not (switches := _SWITCH_PATTERN.findall(history)):  # An interrupted copy can truncate it.
        return
    parent_timeline, high, low = switches[-1]
    segment_index, switch_offset = divmod(int(low, 16), SEGMENT_BYTES)
    suffix = f"{int(high, 16):08X}{segment_index:08X}"
    segment_lsn = (int(high, 16) << 32) + segment_index * SEGMENT_BYTES
    parent_path = wal_directory / f"{int(parent_timeline):08X}{suffix}"
    with (
        parent_path.open("rb") as parent,
        (wal_directory / (timeline + suffix)).open("r+b") as file,
    ):
        for offset in range(0, switch_offset, PAGE_BYTES):
            page = parent.read(min(PAGE_BYTES, switch_offset - offset))
            # A page's header has its LSN, unless the page is zeroed or was never written.
            is_valid = int.from_bytes(page[8:16], sys.byteorder) == segment_lsn + offset
            if is_valid and os.pread(file.fileno(), len(page), offset) != page:
                os.pwrite(file.fileno(), page, offset)
        os.fsync(file.fileno())
