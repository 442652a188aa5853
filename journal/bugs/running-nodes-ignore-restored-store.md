# Running nodes ignored a restored store, or gave it their later slot map

**Found by** a model, testing 0.3.0.

**How it showed.** After a documented restore, other cells' gateways answered 503 for good and running engine hosts
did not join. A host that had seen a later resize made the restored store give half of its slots to a missing cell.

**Cause.** Nodes follow the highest epoch and the highest map version, and a restore brings back lower ones.

**Fix.** `plas restore` and `--clear-rollback` record their time in the store, and each position that a node reports
carries the time that it has seen. For one from before the restore, the scheduler raises the epochs instead of
stopping. Epochs cannot jump to a timestamp, because attempt IDs hold them above 40 bits. Map versions can: once
every cell has answered and none serves, the deciding cell publishes the stores' map under the restore's time in
milliseconds, which replaces the nodes' later maps.

**Cost.** A restored store starts up to 1 s later, and can have one further takeover. So can `--clear-rollback`
on a healthy cell. Two restores are told apart by the clock; if it has stepped back, the cell stops.

**Tests.** `test_running_nodes_use_a_restored_cell` and `test_running_nodes_return_to_the_slot_map_of_a_restored_fleet` in
`tests/fault_simulation/test_stale_stores.py`, and `tests/operations/test_replaced_cluster.py`.
