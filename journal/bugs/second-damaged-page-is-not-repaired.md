# A second damaged page within an hour is not repaired

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** After one member had been repaired, a zeroed page on the next primary stopped the scheduler, although both
standbys were intact.

**Cause.** `loss_reports` identifies a loss by table and host, and outlasts the repair.

**Fix.** Open, not attempted. A key for each row must not bring back the loop of handovers.

**Cost.** None.

**Test.** An expected failure in tests/store/test_postgres_reused_pages.py.
