# A restored cell kept its stale copies in removed shards

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** A cell was restored from before a resize that had also lowered its shard count. After a tenant's
deletion, its next backup still had 22 of that tenant's 60 prompts.

**Cause.** Only a shard's owner purges stale copies, and a removed shard has none. Its programs that were live also have
no row that lists their results.

**Fix.** The store's purge of a removed shard deletes the rows of all its tables, 256 at a time. Each step checks, under
a lock, that the shard has no owner and no commit since its removal.

**Cost.** Other purges in the cell, and so a tenant's deletion, wait until those rows are gone.

**Test.** `tests/store/test_removed_shards.py`, and `test_restored_cell_deletes_its_copies_in_a_removed_shard` in
`tests/fault_simulation/test_moved_text.py`.
