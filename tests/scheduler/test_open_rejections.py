"""Open bugs in the rejection of new programs, and in its statistics."""

import pytest

from tests.scheduler.test_dropped_work import mark_open_bug
from tests.scheduler.test_statistics import read_stats, reject_program


@pytest.mark.parametrize(
    "has_takeover",
    [False, pytest.param(True, marks=mark_open_bug("only one owner remembers the program"))],
)
def test_rejected_program_counts_once(harness, has_takeover):
    """The dashboard adds up the last rejections that it has seen of each epoch."""
    counts_by_epoch = {}
    for _ in range(2):
        reject_program(harness, "t")
        stats = read_stats(harness)
        counts_by_epoch[stats.epoch] = stats.activity.rejections["t"].program_count
        if has_takeover:
            harness.restart()
    assert sum(counts_by_epoch.values()) == 1
