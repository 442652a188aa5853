# A cell that was restored with another shard count lost restored results

**Found by** a model, testing the restores of 0.4.0 before its release.

**How it showed.** One of two cells was backed up, resized from 1 to 2 shards, and restored. It stopped, although the
backup had all of its programs. After `--clear-rollback`, 18 of the 40 results got 404, and were deleted.

**Cause.** The restored cell could only take the other cells' slot map. In that map, the programs in shard 0 looked
like stale copies of those in shard 1, which was empty.

**Fix.** If the cell has gained no slot from another cell, it proposes a map in which its slots have their former shards.
The deciding cell stores that as the next version, so two restored cells cannot publish different maps under one version.

**Cost.** The restored cell waits for the deciding cell, and has its former shard count until the next `plas resize`.

**Tests.** `tests/fault_simulation/test_restored_shards.py`, and `test_cell_serves_a_backup_with_another_shard_count` in
`tests/operations/test_copies.py`.
