# A restored cell with its backup's configuration replaced the fleet's slot map

**Found by** a model, testing the restores of 0.4.0 before its release.

**How it showed.** Cell 0 was restored from before a growth, and started with the file of that time while the added
cell was down. After 10 s it served every slot. The added cell then stopped, and its results got 404.

**Cause.** A position file or a running node named the added cell, but a timeout decided that a restore of the whole
fleet had removed it. No timeout can tell that from an outage, and neither can a refused connection.

**Fix.** A restored store requires the answer of every cell that any later slot map names. Only an operator's statement
replaces it: `--clear-rollback`, or `--ignore-unlisted-cells`. `plas up` passes the latter, because it runs every cell.

**Cost.** To return separately started roles to before a growth, the operator must give one of these options. A
warning names the first after 5 s. If no node and no position file remembers the growth, nothing names the added cell.

**Test.** `test_restored_cell_with_its_old_configuration_waits_for_an_added_cell` in
`tests/fault_simulation/test_stale_stores.py`.
