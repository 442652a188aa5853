"""The repair of an interrupted switch to a new timeline."""

import random
import sys

import pytest

from plas.deploy.member.context import find_program
from plas.deploy.member.timelines import WAL_PAGE_BYTES, repair_timeline_switch

SEGMENT_LSN = 0x1_02000000
SWITCH_OFFSET = 2 * WAL_PAGE_BYTES + 16
HISTORY = (
    "8\t0/3000000\tno recovery target specified\n\n9\t1/2004010\tno recovery target specified\n"
)


def build_pages(seed: int, first_lsn: int = SEGMENT_LSN) -> bytes:
    generator = random.Random(seed)
    addresses = (first_lsn + index * WAL_PAGE_BYTES for index in range(4))
    return b"".join(
        bytes(8) + address.to_bytes(8, sys.byteorder) + generator.randbytes(WAL_PAGE_BYTES - 16)
        for address in addresses
    )


PARENT = build_pages(1)
COMPLETE = PARENT[:SWITCH_OFFSET] + build_pages(2)[SWITCH_OFFSET:]
RECYCLED = build_pages(3, first_lsn=0x1000000)


@pytest.mark.parametrize(
    ("history", "parent", "segment", "expected"),
    [
        (HISTORY, PARENT, RECYCLED, PARENT[:SWITCH_OFFSET] + RECYCLED[SWITCH_OFFSET:]),
        (HISTORY, PARENT, bytes(WAL_PAGE_BYTES) + COMPLETE[WAL_PAGE_BYTES:], COMPLETE),
        (HISTORY, bytes(len(PARENT)), COMPLETE, COMPLETE),
        (HISTORY, RECYCLED, COMPLETE, COMPLETE),
        (HISTORY, None, RECYCLED, RECYCLED),
        ("", PARENT, RECYCLED, RECYCLED),
    ],
    ids=["unwritten", "hole", "zeroed parent", "recycled parent", "no parent", "empty history"],
)
def test_only_valid_pages_before_the_switch_are_copied(
    tmp_path, history, parent, segment, expected
):
    (tmp_path / "0000000A.history").write_text(history)
    (later_history := tmp_path / "0000000B.history").write_text(HISTORY)
    (path := tmp_path / "0000000A0000000100000002").write_bytes(segment)
    if parent is not None:
        (tmp_path / "000000090000000100000002").write_bytes(parent)
    repair_timeline_switch(tmp_path, find_program("initdb").parent)
    assert path.read_bytes() == expected
    assert not later_history.exists()


@pytest.mark.parametrize("zeroed_bytes", [8, 512, 3 * WAL_PAGE_BYTES])
@pytest.mark.parametrize("damaged_timeline", [1, 2])
def test_new_segment_is_intact_whichever_copy_lacks_the_last_records(
    tmp_path, postgres, damaged_timeline, zeroed_bytes
):
    message = "SELECT pg_logical_emit_message(false, '', repeat('x', 100000))"
    [(lsn,)] = postgres.execute("SELECT pg_switch_wal()", message, message)
    [(name, switch_offset, intact)] = postgres.execute(
        "CHECKPOINT",
        f"""SELECT file_name, file_offset, pg_read_binary_file('pg_wal/' || file_name)
            FROM pg_walfile_name_offset('{lsn}')""",
    )
    damaged = intact[: switch_offset - zeroed_bytes].ljust(len(intact), b"\0")
    (tmp_path / "00000002.history").write_text(f"1\t{lsn}\tno recovery target specified\n")
    for timeline in (1, 2):
        path = tmp_path / f"{timeline:08X}{name[8:]}"
        path.write_bytes(damaged if timeline == damaged_timeline else intact)
    repair_timeline_switch(tmp_path, find_program("initdb").parent)
    assert path.read_bytes().startswith(intact[:switch_offset])
