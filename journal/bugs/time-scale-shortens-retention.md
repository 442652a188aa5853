# A lower `time_scale` expired idle programs early

**Found by** a model, testing the change that lets retention continue after a takeover. No release had it.

**Symptom.** After a restart from `--time-scale 20` to 1, results were deleted after 11 s of a `retention_s` of 40.

**Cause.** The new owner took the former owner's idle times, in model seconds, for its own.

**Fix.** The log holds its writer's `time_scale`, and idle times cross a takeover in wall seconds.

**Cost.** Nine bytes per commit.

**Test.** `test_used_retention_survives_a_lower_time_scale` (tests/scheduler/test_retention.py).
