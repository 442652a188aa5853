# An outage, or a clock step and a restart, expired stored programs early

**Found by** a model, stepping the wall clock of a running fleet. Release 0.3.0 has it too.

**Symptom.** After a step of an hour and a scheduler's restart, a finished program got 410 at an age of 27 s, with a
`retention_s` of 600. An outage had the same effect, also on an unfinished program that had left memory.

**Cause.** Rows have Unix times, and the cutoff was `retention_s` before the present Unix time.

**Fix.** Each shard logs its outages: from an owner's last commit to the next takeover, a pause of its owner, and the time
beyond 1 s for which no commit completes. The cutoff moves back by their durations. A step of the clock before a takeover,
and the age of a restored backup, look like outages. Rows keep their Unix times, so the schema and resizes are unchanged.

**Cost.** Deletion is later by the outages, and by at most one `retention_s` of service. A log from before 0.3.0 has no
time, so its programs' periods restart once. Without `retention_s` an idle shard does not commit, so its idle time before a
restart looks like an outage. The shard's record grows by 19 bytes per outage, for at most 32. Further ones are merged.

**Limits.** A shard that commits is in service, even if no gateway runs. After a backward step under a running scheduler,
up to that step of the outage before its restart still counts.

**Test.** `test_outages_do_not_count_for_a_stored_program` (tests/scheduler/test_retention.py), and
tests/scheduler/test_outage_history.py.
Each limit has an expected failure: tests/fault_simulation/test_retention_outages.py, and
`test_outage_after_a_backward_clock_step_does_not_count`.
