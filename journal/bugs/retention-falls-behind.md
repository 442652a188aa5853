# Retention stopped behind polled programs, and had a fixed rate

Found by a model, testing 0.5.0.

**Symptom.** 200 long polls of `/results` kept every later program of the shard for ever. Programs in memory expired at 100 per second.

**Cause.** Retention read the 200 oldest rows, and skipped those that a poll held in memory. It deleted 200 idle programs every 2 s.

**Fix.** A polled program expires like any other, and its polls get 410. Each commit takes the next step through the idle programs, of
200 programs or 1 MiB of histories. A store outage accumulates no further reads of expired rows.

**Cost.** None measured. After 12,000 programs at 1,000 per second, the last one expires 1 to 2 s late.

**Tests.** tests/scheduler/test_cleanup_steps.py.
