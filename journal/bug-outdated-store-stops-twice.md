# A store from before a resize needed `--clear-rollback` twice

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** A copy from before a shrink was put back without `plas restore`. The cell stopped for its lost commits,
and after the clear, again for the missed resize.

**Cause.** The first heartbeat compared the position file with the store, before any other cell had sent its map.

**Fix.** If a known map shows that programs have moved into the cell, a starting scheduler waits up to 1 s for another
cell's map, and then stops once, for the larger loss. The position file's own map is not enough: every cell can have been
put back, and storing that map would drop their programs.

**Cost.** That stop comes up to 1 s later.

**Limit.** Two stops remain if no other cell answers in that second, or if the store is replaced under running
schedulers. A clear of the first must not cover the second, which also loses programs that are older than the copy, and
which a restore of all cells avoids.

**Test.** `test_unmarked_store_from_before_a_shrink_needs_one_clear` and
`test_unmarked_stores_of_all_cells_return_to_before_a_shrink` in `tests/fault_simulation/test_restored_shards.py`.
The limit's test in `tests/fault_simulation/test_repeated_clears.py` is expected to fail.
