# A scheduler without a position file accepted an outdated slot map

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** A restored cell was cleared while one of its two schedulers lacked its position file. After a change
of the shard count, 6 of 60 results were lost. After another cell's retirement, 20 of 40 new programs timed out.

**Cause.** Only the scheduler with the file knew the later map, but either could accept the restore for the cell.

**Fix.** While a restore is pending, a scheduler sends a later map to its cell's other schedulers, as a gateway that had
kept running would. [Another entry](cleared-restore-without-position-files.md) covers a cell without any file.

**Cost.** One connection to each scheduler of the cell during that wait.

**Test.** The two tests `test_cleared_cell_*_lacks_position_files` in `tests/fault_simulation/test_restored_shards.py`.
