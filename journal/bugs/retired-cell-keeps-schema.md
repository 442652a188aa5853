# A retired cell's prompts stayed in the operator's PostgreSQL

**Found by.** A model, testing 0.3.0.

**Symptom.** After `plas resize` had removed a cell of `plas up --store URL`, that cell's schema
could keep its programs' prompts for good, also after their tenant's deletion.

**Cause.** The resize deleted only stores that are directories. A retired cell discards its log only
if it stores the last slot map, and trims it, before it is stopped.

**Fix.** The resize drops the schema once the cell's schedulers have stopped. It first records the
URL in the data directory, so that a repeated resize finishes the job. Waiting for the trimming
instead would depend on the rotation of log segments.

**Cost.** The resize fails, and must be repeated, if it cannot reach that server. Schemas that 0.3.0
left behind must be dropped by hand.

**Test.** `test_schema_of_a_retired_cell_is_dropped_also_after_an_interruption` in
tests/operations/test_restart_and_stop.py.

A second model found that the drop could hit the schema of another fleet on the same database. It now requires the own fleet tag
(`test_only_the_own_schema_of_a_retired_cell_is_dropped`).
