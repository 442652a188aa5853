"""Open bugs in the rejection of new programs, and in its statistics."""

import pytest

from plas.protocol import calls
from plas.protocol.engines import EngineFailed
from plas.protocol.models import ModelEntry, ModelTable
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


@mark_open_bug("a reload publishes the model before its engines have joined")
def test_new_program_waits_for_the_engines_of_a_model_that_is_served_again(harness):
    def publish_model(version, is_retired):
        table = ModelTable(version, (ModelEntry(harness.host.spec.model, is_retired=is_retired),))
        harness.shard.apply_model_table(table, 0, harness.now)

    publish_model(1, is_retired=True)
    harness.host.report(EngineFailed(0))
    harness.advance(60, harness.host)
    publish_model(2, is_retired=False)
    reply = harness.submit("c0")[0]
    assert isinstance(reply, calls.CallState)
