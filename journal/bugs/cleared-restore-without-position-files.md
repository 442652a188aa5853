# A cleared restore without position files lost results or kept a retired cell

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** A cell was restored from before a resize, and cleared while no other cell answered. After a change of
the shard count, it stopped when they returned, and the next clear lost results of the backup. If it was the first cell,
an intact cell lost them instead. After a retirement, half of all new programs timed out.

**Cause.** A stop stored the later map, so nothing recorded in which shards the programs were. Only a position file or a
running node could supply a map without the retired cell.

**Fix.** A stop stores no map that can be reverted for the cell, so its clear leads to the revert. A forced restore gives
the slots of a silent cell with `shard_count = 0` to the first cell of its model. It first waits for every cell that
still has shards, because such a cell can hold the real map and the retired cell's programs.

**Cost.** The first case still has one stop: the cell cannot tell its own restore from a store that was put back unnoticed.
In the second, a further cell that is lost must be started from a backup or an empty store.

**Test.** In `tests/fault_simulation/test_restored_shards.py`, the tests from
`test_cleared_cell_with_other_shards_lacks_position_files` on.
The test for one clear in `tests/fault_simulation/test_repeated_clears.py` is expected to fail.
