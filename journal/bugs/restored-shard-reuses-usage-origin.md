# After a restore, usage omitted new calls and later fell

**Found by** a model, testing this release before its end.

**Symptom.** A shard was removed, added again, and restored from a backup from before that. Only 503 of 600 later calls were counted, and `output_tokens` fell from 24,240
to 15,300 by itself.

**Cause.** Its heir had the later totals of the same origin, and only the larger of two versions counts.

**Fix.** At its first takeover after a recovery, a shard takes new origins.

**Cost.** Each recovery adds a record per active tenant, model and shard, and empties the buckets of `tokens_per_minute`.

**Test.** `test_work_after_a_recovery_adds_to_the_later_totals_of_an_heir` (tests/scheduler/test_usage.py).
