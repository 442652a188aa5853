# A store from before a resize crashed in a loop

**Found by** a model, testing 0.3.0.

**How it showed.** A SQLite store returned with a copy from before a resize had added shards. It exited with a
`ValueError` at each commit, and no rollback was recorded.

**Cause.** Both back ends assumed that a committing shard has a row, and `RollbackDetector` compared only the rows
that a heartbeat returned.

**Fix.** A commit for a shard without a row returns `COMMIT_MISSING`, and a missing row counts as position 0.

**Cost.** None.

**Tests.** `test_commit_of_a_shard_without_a_row_is_missing` in `tests/store/test_contract.py`, and
`test_later_position_stops_the_cell_once` in `tests/store/test_reported_positions.py`.
