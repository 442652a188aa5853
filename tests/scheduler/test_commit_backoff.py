"""Commits become rarer while they queue in the store, and only then."""

import asyncio
from unittest.mock import Mock

import pytest

from plas.scheduler.server.commit_backoff import BASE_WINDOW_S, MAX_INTERVAL_S, CommitBackoff
from plas.scheduler.server.pipeline import MAX_CONGESTED_COMMITS, CommitPipeline
from plas.store.interface import Batch


def run_ticks(backoff, durations_s, tick_count=20, result_count=1, is_idle=False):
    batch = Batch(0, 1, 1, results=[(0, b"")] * result_count)
    for _ in range(tick_count):
        for duration_s in durations_s:
            backoff.record_commit(duration_s, [batch])
        backoff.update_interval(0.25, is_idle)


@pytest.mark.parametrize(
    ("durations_s", "options", "is_congested"),
    [
        ([0.1] * 8, {}, True),
        ([0.1] * 8, {"is_idle": True}, False),
        ([0.1] * 8, {"result_count": 100}, False),
        ([0.005] * 6 + [1.0] * 2, {}, False),
        ([0.1] * 8, {"tick_count": int(9 * BASE_WINDOW_S)}, False),
    ],
    ids=["queue", "idle", "large commits", "outliers", "lasting latency"],
)
def test_only_a_queue_of_small_commits_causes_a_backoff(durations_s, options, is_congested):
    backoff = CommitBackoff()
    run_ticks(backoff, [0.005] * 8)
    run_ticks(backoff, durations_s, **options)
    assert backoff.is_congested() == is_congested and backoff.interval_s <= MAX_INTERVAL_S
    run_ticks(backoff, [0.005] * 8, tick_count=8)
    assert not backoff.is_congested()


def test_congested_pipeline_spaces_its_commits_and_keeps_few_in_flight():
    async def run():
        has_event, shard = asyncio.Event(), Mock(index=0, has_queued_batch=bool)
        pipeline = CommitPipeline(Mock(commit=lambda _: asyncio.Event().wait()), has_event.set)
        run_ticks(pipeline.backoff, [0.005] + [0.1] * 7)
        for _ in range(MAX_CONGESTED_COMMITS):
            assert pipeline.has_capacity()
            has_event.clear()
            pipeline.start_commit([shard], lambda _: Batch(0, 1, 1))
            assert not pipeline.has_capacity()
            await has_event.wait()
        assert not pipeline.has_capacity()
        pipeline.cancel_tasks()

    asyncio.run(run())
