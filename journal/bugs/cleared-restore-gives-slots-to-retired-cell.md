# A cleared restore gave slots to a retired cell

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** With separately started roles, cell 0 was restored from before cell 1's retirement, and cleared. 20
of 40 new programs timed out, and `plas resize` did not end.

**Cause.** A removed cell was recognized only by an empty `schedulers` list, but a retired cell's table keeps its
addresses.

**Fix.** A forced restore takes the later map of a position file or running node if that map lacks a silent cell that
has `shard_count = 0`. That cell's former slots cause no stop, since the clear has given it up. Any other missed move
still does.

**Cost.** None. [Another entry](cleared-restore-without-position-files.md) covers a cell that knows no later map.

**Test.** `test_restore_from_before_the_retirement_of_a_listed_cell` in
`tests/fault_simulation/test_restored_shards.py`.
