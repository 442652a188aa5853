# A restored cluster rejected the table of a model that was added and retired since

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** `plas up` exited with "[models] lists ['canary'], which no cell has as its `model`".

**Cause.** A retired model gets no new cell, and the backup had none for it.

**Fix.** The first start after a restore records such models in `identity.json`, and their tables are ignored while they are retired.

**Cost.** A retired name that is misspelled at that start is not reported.

**Open.** A backup of 0.1.0 or 0.2.0 does not name its model, so it can still be rejected if that model has been retired.
Ignoring that table could give its cells, with their results, to the new model.

**Test.** tests/operations/test_restored_settings.py, which has an expected failure for the open case.
