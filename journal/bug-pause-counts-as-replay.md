# A pause during a takeover delayed later failovers

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** After a pause of 15 s just after an acquisition, the next failover took 40 s instead of 3 s.

**Cause.** After a replay, no lease expires for three times its duration, which included the pause.

**Fix.** Partial: that period is at most 60 s. Ending it at a peer's heartbeats was considered, but a peer also sends
those while it reads the log, before its own replay. The rest has an expected failure.

**Cost.** Schedulers whose replay takes over a minute can again take a shard from each other.

**Test.** `test_lease_expires_after_a_pause_during_a_replay` (tests/scheduler/test_leases.py).
