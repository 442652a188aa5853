# A backup with a retired model could not be started

**Found by.** A model, testing 0.3.0.

**Symptom.** After a finished rollout, backup and restore exited with 0, but `plas up` said that the
number of engines cannot change with `--server-url`.

**Cause.** The backup raised the retired cell's target engine count from 0 to 1. Each start compared
the sum of those counts with the number of servers, although that check was meant for a resize.

**Fix.** The comparison runs only on a resize's request, and a start derives the counts from the
servers, so the backups of 0.3.0 start too. A new backup keeps the count at 0, and gives a cell at
least as many engines as its copy has shards.

**Cost.** None.

**Test.** `test_backup_with_a_retired_model_starts` in tests/models/test_real_servers.py.
