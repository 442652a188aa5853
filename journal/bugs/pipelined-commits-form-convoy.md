# After a few slow commits, a scheduler with several shards stayed stalled

Found by a model, testing a backup during a resize at 1,200 calls per second. 0.5.0 has the same procedure.

**Symptom.** After three table locks of 1.5 s, with flushes of 100 ms, calls went from 0.25 s to 14 to 22 s, and did not recover.

**Cause.** `commit_batches` waited up to 250 ms for each shard's previous commit, and meanwhile held the row locks of the shards
before it. Those locks blocked the very commits for which it waited, so each commit timed out in turn.

**Fix.** It waits for all predecessors before its first lock, for 250 ms in total. The same run then returns to 0.27 s within
10 s. A store of 0.5.0 gets the new procedure at the finalization.

**Tests.** tests/store/test_postgres.py.
