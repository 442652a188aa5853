"""A synchronous store in memory, for tests that have no server or event loop."""

from contextlib import suppress

from plas.store.interface import Acquisition, Batch, Outcome
from plas.store.sqlite.database import SqliteDatabase


class MemoryStore(SqliteDatabase):
    def commit(self, batches: list[Batch]) -> list[Outcome]:
        return self.read_outcomes(batches, self.write_batches(batches))

    def acquire_shard(self, shard: int, epoch: int, incarnation: int) -> Acquisition | None:
        async def read_page(first_number: int) -> list[bytes]:
            return self.read_log(shard, epoch + 1, first_number)

        acquisition = self.raise_epoch(shard, epoch, incarnation)
        if acquisition is not None:
            with suppress(StopIteration):  # `read_page` never suspends, so one step completes it.
                acquisition.load_records(read_page).send(None)
        return acquisition
