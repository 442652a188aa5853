"""A shard's outages delay the expiry of its stored programs, and never advance it."""

import random

import pytest

from plas.scheduler.core.commits import encode_record
from plas.scheduler.core.outages import MAX_OUTAGE_COUNT, OutageHistory
from plas.scheduler.log.records import CommitRecord, ShardRecord
from plas.scheduler.log.replay import Replay


@pytest.mark.parametrize("outage_count", [MAX_OUTAGE_COUNT, 5 * MAX_OUTAGE_COUNT])
@pytest.mark.parametrize("seed", range(5))
def test_cutoff_precedes_a_whole_retention_period_of_service(outage_count, seed):
    rng, history, now, served_times = random.Random(seed), OutageHistory(), 0, []
    for _ in range(outage_count):
        started_at = now
        for _ in range(rng.randint(1, 3)):
            now += rng.randint(1, 50)
            history.record_outage(started_at, now)
        served_s = rng.randint(1, 20)
        served_times += range(now, now + served_s)
        now += served_s
    assert len(history.intervals) == MAX_OUTAGE_COUNT
    for retention_s, expected_cutoff in enumerate(reversed(served_times), start=1):
        cutoff = history.adjust_cutoff(now - retention_s)
        assert cutoff <= expected_cutoff
        assert cutoff == expected_cutoff or outage_count > MAX_OUTAGE_COUNT


def test_corrected_step_of_the_clock_does_not_stop_retention():
    history = OutageHistory()
    history.record_outage(100, now=1_000_000)
    history.record_outage(1_000_010, now=120)
    assert history.adjust_cutoff(115) == 95
    assert history.adjust_cutoff(125) == 125


def test_log_without_a_time_scale_has_the_present_one():
    record = encode_record(CommitRecord([], [], shard=ShardRecord(1, "model"), written_at=1000.0))
    history = OutageHistory()
    history.restore_state(Replay([record]), now=150, time_scale=10)
    assert history.intervals == ((100, 150),)
