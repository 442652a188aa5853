import asyncio
from unittest.mock import Mock

from plas.scheduler.server.pipeline import (
    MAX_BYTES_IN_FLIGHT,
    CommitPipeline,
    choose_commit_interval_s,
)
from plas.store.interface import Batch, CommitStatus, Outcome, StoreUnavailableError


def build_shard(index, has_queued_batch=False):
    return Mock(index=index, has_queued_batch=lambda: has_queued_batch)


def test_no_commit_starts_while_an_earlier_one_is_repeated():
    async def run():
        is_repeated, is_available, has_ended = asyncio.Event(), asyncio.Event(), asyncio.Event()
        errors = [StoreUnavailableError("reset")] * 2

        async def commit(_batches):
            if errors:
                raise errors.pop()
            is_repeated.set()
            await is_available.wait()
            return [Outcome(CommitStatus.COMMITTED)]

        pipeline = CommitPipeline(Mock(commit=commit), has_ended.set)
        pipeline.start_commit([build_shard(0)], lambda shard: Batch(shard.index, 1, 1))
        assert pipeline.has_capacity()
        await is_repeated.wait()
        assert not pipeline.has_capacity()
        is_available.set()
        await has_ended.wait()
        assert pipeline.has_capacity()

    asyncio.run(run())


def test_stalled_commit_of_a_lost_shard_does_not_delay_later_outcomes():
    async def run():
        lost_shard, owned_shard, outcomes = build_shard(0), build_shard(1), asyncio.Queue()

        async def commit(batches):
            if batches[0].shard == lost_shard.index:
                await asyncio.Event().wait()
            return [Outcome(CommitStatus.COMMITTED)]

        def apply_outcomes():
            outcomes.put_nowait([item for shards, _ in pipeline.take_outcomes() for item in shards])

        pipeline = CommitPipeline(Mock(commit=commit), apply_outcomes)
        for shard in (lost_shard, owned_shard):
            pipeline.backlog_bytes += 100
            pipeline.start_commit([shard], lambda shard: Batch(shard.index, 1, 1))
        assert await outcomes.get() == []
        pipeline.cancel_obsolete_commits([owned_shard])
        assert await outcomes.get() == [owned_shard]
        assert pipeline.backlog_bytes == 0

    asyncio.run(run())


def test_shards_take_turns_and_requests_count_until_their_own_commit():
    async def run():
        shards, indexes = [build_shard(index, True) for index in range(3)], []
        has_ended, prompts = asyncio.Event(), bytes(MAX_BYTES_IN_FLIGHT)

        async def commit(batches):
            indexes.append([batch.shard for batch in batches])
            return []

        pipeline = CommitPipeline(Mock(commit=commit), has_ended.set)
        pipeline.backlog_bytes = 10 * len(prompts)
        for _ in range(4):
            has_ended.clear()
            pipeline.start_commit(shards, lambda shard: Batch(shard.index, 1, 1, prompts=prompts))
            assert not pipeline.has_capacity()
            await has_ended.wait()
            assert len(list(pipeline.take_outcomes())) == 1 and pipeline.has_capacity()
        assert indexes == [[0], [1], [2], [0]]
        assert pipeline.backlog_bytes == 6 * len(prompts)

    asyncio.run(run())


def test_commit_interval_grows_with_the_schedulers_utilization():
    intervals_s = [choose_commit_interval_s(9000, 0.001, None, share) for share in (0.3, 0.5, 4.0)]
    assert intervals_s == [0.002, 0.003, 0.012]
