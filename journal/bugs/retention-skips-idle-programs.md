# An idle program outlived `retention_s` by 1,000 s

**Found by:** a model, testing 0.3.0.

**Symptom:** With `--retention-s 5`, an unfinished program still returned its result after a minute.

**Cause:** Expiry read only stored rows, and an idle program gets its row after
`policy.idle_timeout_s`.

**Fix:** Expiry also deletes idle programs in memory. An eviction gives its row the time of the last
activity. A model that tested this fix lost a result in a store outage longer than
`retention_s`, so a commit that takes over 1 s now restarts the period.

**Cost:** With `retention_s`, up to 200 idle programs are checked per expiry round.

**Test:** `tests/scheduler/test_retention.py`.
