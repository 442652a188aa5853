# Clearing a cell that was restored with other shards lost results

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** Cell 1 was restored from before a change of its shard count while cell 0 was down. The advised
`--clear-rollback` stopped it, and the second one lost 6 of 60 results that the backup held.

**Cause.** With no answer from another cell, the forced restore accepted its old map. The position file's later map then
stopped the cell and was stored, after which the shards could not be reverted.

**Fix.** A restored cell whose shards can be reverted waits for the deciding cell, also when forced. Its warning says
so, and no longer advises a clear. Without any position file or a running node, the cell cannot know of the later map, and
stops once it learns of it, but [keeps its programs](cleared-restore-without-position-files.md).

**Cost.** A deciding cell that is lost for good must first be started from a backup or an empty store.

**Test.** `test_cleared_cell_with_other_shards_waits_for_the_first_cell` in
`tests/fault_simulation/test_restored_shards.py`.
