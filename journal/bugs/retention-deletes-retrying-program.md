# Retention deleted a program whose client was retrying

**Found by:** a model, testing the expiry of idle programs.

**Symptom:** In an overload that outlasted `retention_s`, a program's next call got 503
`shard_at_capacity` repeatedly, and then 410 for good.

**Cause:** A rejected call did not count as activity.

**Fix:** It restarts the program's idle time, and logs that. A program that has left memory returns
to it, as for an admitted call, so further rejections do not rewrite its row.

**Cost:** A small log entry per rejection, and a snapshot for a returning program. Such programs leave
memory after other idle ones.

**Test:** `test_program_is_retained_while_its_next_call_is_rejected` in
`tests/scheduler/test_retention.py`.
