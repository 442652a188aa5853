# A primary whose WAL reached no standby was not replaced

**Found by** a model, testing 0.3.0.

**Symptom.** With only the replication port blocked, or large packets dropped, nothing committed and no standby took over.

**Cause.** The primary's status messages counted as a sign of life, whether or not its WAL arrived.

**Fix.** A standby that has waited 5 s for WAL of a running primary votes for an election. Both standbys must, so one slow
link changes nothing.

**Cost.** None: nothing commits in that state.

**Test.** `test_primary_whose_wal_reaches_no_standby_is_replaced` in `tests/store/election_simulation/test_scenarios.py`.
