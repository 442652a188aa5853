# A dump from before a resize lost part of its results

Found by two models, testing the position files of 0.4.0 before its release.

**Symptom.** An operator restored a PostgreSQL dump from before a resize, and ran `--clear-rollback`. 17 of its 40 results
got 404, and their rows were deleted. A position file of another cell also stopped a healthy one.

**Cause.** Clearing marked the store as accepted, so no scheduler considered that the whole fleet had been restored. The
position file offered the later slot map, every stop stored that map, and the programs of the moved slots counted as stale copies.

**Fix.** Clearing makes the store a pending restore, as `plas restore` does, and creates a schema that the dump lacks. Only a stop for a
missed resize stores the later map. A position file names its fleet and cell.

The same model showed two more paths. Ending the wait for a lost cell skipped the decision, and now only forces it. A restored cell with its
backup's configuration decided after 1 s although running nodes named a later cell, and now [waits for it](restored-cell-replaces-slot-map.md).

**Cost.** A cell that has lost commits and also missed a resize [can stop twice](outdated-store-stops-twice.md), once for each cause.

**Tests.** tests/operations/test_external_restore.py, and `test_restored_cell_keeps_every_program_if_the_added_cell_is_lost` in
tests/fault_simulation/test_stale_stores.py.
