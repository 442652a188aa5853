# A shard without engines guessed their type from the model's name

**Found by:** a model, sending an oversized prompt just after a scheduler's restart.

**Symptom:** A named simulated model truncated the prompt and answered 200 instead of 413.

**Cause:** Without a usable engine, `has_servers` took every name but `simulated` for real servers.

**Fix:** The shard's log stores the type of the last enrolled engine. The name decides only until
the first enrolment after an upgrade or a change of model.

**Cost:** One field in `ShardRecord`.

**Test:** `test_engine_type_is_known_before_a_host_attaches` in
`tests/scheduler/test_engine_absence.py`.
