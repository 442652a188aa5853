"""The repair of an interrupted switch from timeline 9 to timeline 10, at LSN 1/2004010."""

import random
import sys

import pytest

from plas.deploy.member.timelines import PAGE_BYTES, repair_timeline_switch

SEGMENT_LSN = 0x1_02000000
SWITCH_OFFSET = 2 * PAGE_BYTES + 16
HISTORY = (
    "8\t0/3000000\tno recovery target specified\n\n9\t1/2004010\tno recovery target specified\n"
)


def build_pages(seed: int, first_lsn: int = SEGMENT_LSN) -> bytes:
    generator = random.Random(seed)
    addresses = (first_lsn + index * PAGE_BYTES for index in range(4))
    return b"".join(
        bytes(8) + address.to_bytes(8, sys.byteorder) + generator.randbytes(PAGE_BYTES - 16)
        for address in addresses
    )


PARENT = build_pages(1)
COMPLETE = PARENT[:SWITCH_OFFSET] + build_pages(2)[SWITCH_OFFSET:]
RECYCLED = build_pages(3, first_lsn=0x1000000)


@pytest.mark.parametrize(
    ("history", "parent", "segment", "expected"),
    [
        (HISTORY, PARENT, RECYCLED, PARENT[:SWITCH_OFFSET] + RECYCLED[SWITCH_OFFSET:]),
        (HISTORY, PARENT, bytes(PAGE_BYTES) + COMPLETE[PAGE_BYTES:], COMPLETE),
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
    repair_timeline_switch(tmp_path)
    assert path.read_bytes() == expected
    assert not later_history.exists()
