# A retired cell served its former slots from an empty store

**Found by** a model, testing 0.3.0.

**How it showed.** After a shrink, the retired first cell's store was deleted, and a reboot started its processes
again before the remaining cell's store. Acknowledged calls ran again there, and the new results then vanished.

**Cause.** An empty store has the initial slot map, in which that cell owns slots. So does a starting gateway.

**Fix.** `StoreCheck` lets no scheduler acquire a shard of a never-used store whose cell has `shard_count = 0`.
It fetches the other cells' slot map instead. The initial map cannot omit the cell, because a retiring cell has
the same configuration and still owns its slots.

**Cost.** A new fleet that gives an initial cell `shard_count = 0` at its first start needs `--clear-rollback`.

**Test.** `test_retired_cell_serves_nothing_from_an_empty_store` in `tests/fault_simulation/test_stale_stores.py`.
