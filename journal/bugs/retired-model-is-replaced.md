# A backup from before a rollout did not start with the current settings

**Found by** a model, testing the restores of 0.4.0 before its release.

**How it showed.** The file retired the backup's only model, and listed a new one. `plas up` exited with "[models] lists
['old'], which no cell has as its `model`".

**Cause.** Served names with none in common counted as a replacement in place, which renamed the cell.

**Fix.** A model that the file still lists keeps its cells, and the new one gets its own.

**Cost.** None.

**Test.** `test_only_model_keeps_its_cell_if_the_file_retires_it_and_adds_another` in `tests/models/test_model_table.py`.
