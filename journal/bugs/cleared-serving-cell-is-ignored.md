# Nodes ignored a serving cell after `--clear-rollback`

**Found by** a model, testing the restores of 0.4.0 before its release.

**How it showed.** The command was repeated on a cell that served again. Each gateway or engine host that later
lost its connection ignored the cell's owner, until a scheduler restarted.

**Cause.** Clearing records a pending restore, which only a starting scheduler accepted. The running one announced the
new restore time with its old epoch. Nodes wait for a higher epoch then, and epochs rise only after the acceptance.

**Fix.** A scheduler that has passed its check accepts a pending restore. `RollbackDetector` has compared that store with
the scheduler's own positions in the same heartbeat.

**Cost.** The command causes one takeover on a serving cell.

**Test.** `test_node_reconnects_after_a_serving_cell_has_been_cleared` in `tests/fault_simulation/test_restored_shards.py`.
