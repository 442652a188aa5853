import asyncio
from unittest.mock import Mock

from plas.scheduler.server.pipeline import CommitPipeline, choose_commit_interval_s
from plas.store.interface import CommitStatus, Outcome, StoreUnavailableError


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
        pipeline.start_commit({Mock(): Mock()})
        assert pipeline.has_capacity()
        await is_repeated.wait()
        assert not pipeline.has_capacity()
        is_available.set()
        await has_ended.wait()
        assert pipeline.has_capacity()

    asyncio.run(run())


def test_stalled_commit_of_a_lost_shard_does_not_delay_later_outcomes():
    async def run():
        lost_shard, owned_shard, outcomes = Mock(), Mock(), asyncio.Queue()

        async def commit(batches):
            if batches == ["stalled"]:
                await asyncio.Event().wait()
            return [Outcome(CommitStatus.COMMITTED)]

        def apply_outcomes():
            outcomes.put_nowait([item for shards, _ in pipeline.take_outcomes() for item in shards])

        pipeline = CommitPipeline(Mock(commit=commit), apply_outcomes)
        for batches in ({lost_shard: "stalled"}, {owned_shard: "small"}):
            pipeline.backlog_bytes += 100
            pipeline.start_commit(batches)
        assert await outcomes.get() == []
        pipeline.cancel_obsolete_commits([owned_shard])
        assert await outcomes.get() == [owned_shard]
        assert pipeline.backlog_bytes == 0

    asyncio.run(run())


def test_commit_interval_grows_with_the_schedulers_utilization():
    intervals_s = [choose_commit_interval_s(9000, 0.001, None, share) for share in (0.3, 0.5, 4.0)]
    assert intervals_s == [0.002, 0.003, 0.012]
