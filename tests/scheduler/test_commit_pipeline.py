import asyncio
from unittest.mock import Mock

from plas.scheduler.server.pipeline import CommitPipeline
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
