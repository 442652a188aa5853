"""Repairs the WAL of a stopped member whose switch to a new timeline was interrupted.

Otherwise PostgreSQL cannot replay that WAL without a primary, and the election lacks the member.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

from plas.deploy.member.status import WAL_SEGMENT_BYTES

WAL_PAGE_BYTES = 8 << 10
_SWITCH_PATTERN = re.compile(r"(\d+)\t([0-9A-F]+)/([0-9A-F]+)\t")


def repair_timeline_switch(wal_directory: Path, bin_directory: Path) -> None:
    paths = list(wal_directory.glob("[0-9A-F]*"))
    last_timeline = max((path.name[:8] for path in paths if not path.suffix), default="F")
    for path in paths:
        # WAL that has diverged does not replay beside the history of a later timeline.
        if path.suffix == ".history" and path.stem > last_timeline:
            path.unlink()
    if (history_path := wal_directory / f"{last_timeline}.history").exists():
        _complete_first_segment(history_path, bin_directory)


def _complete_first_segment(history_path: Path, bin_directory: Path) -> None:
    """Copy the WAL before the switch to a timeline from the segment of its parent.

    A standby receives that WAL a second time. PostgreSQL reads only the new timeline's segment,
    even if that transfer has not ended.
    """
    if not (switches := _SWITCH_PATTERN.findall(history_path.read_text(errors="replace"))):
        return  # An interrupted copy can truncate the history.
    parent_timeline, high, low = switches[-1]
    segment_index, switch_offset = divmod(int(low, 16), WAL_SEGMENT_BYTES)
    suffix = f"{int(high, 16):08X}{segment_index:08X}"
    segment_lsn = (int(high, 16) << 32) + segment_index * WAL_SEGMENT_BYTES
    parent_path = history_path.with_name(f"{int(parent_timeline):08X}{suffix}")
    path = history_path.with_name(history_path.stem + suffix)
    if not (parent_path.exists() and path.exists()):
        return
    # The parent can be the damaged one, so a segment whose records pass their checksums is kept.
    command = [f"{bin_directory}/pg_waldump", "--quiet", f"--end={high}/{low}", str(path)]
    if subprocess.run(command, capture_output=True, env={}, check=False).returncode == 0:
        return
    with parent_path.open("rb") as parent, path.open("r+b") as file:
        for offset in range(0, switch_offset, WAL_PAGE_BYTES):
            page = parent.read(min(WAL_PAGE_BYTES, switch_offset - offset))
            # A page's header has its LSN, unless the page is zeroed or was never written.
            if int.from_bytes(page[8:16], sys.byteorder) == segment_lsn + offset:
                os.pwrite(file.fileno(), page, offset)
        os.fsync(file.fileno())
