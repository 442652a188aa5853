# Retention deleted a result during a store outage

**Found by:** a model, testing retention with several shards per scheduler.

**Symptom:** A call that ended during an outage longer than `retention_s` got 410 afterwards.

**Cause:** A shard recognized the outage only by its own commit in flight. Once other shards had
filled the shared pipeline, its result waited in the open transaction instead.

**Fix:** A change that waits there for over 1 s also restarts the retention period.

**Cost:** None.

**Test:** `test_result_is_retained_from_the_end_of_a_store_outage` in
`tests/scheduler/test_retention.py`.
