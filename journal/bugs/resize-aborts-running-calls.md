# A resize aborted running calls

**Found by:** a model, testing 0.3.0.

**Symptom:** A call got a second attempt although no engine had failed. On a real server, its output
started again, and a stream could end in `stream_diverged`.

**Cause:** A program moves only without an attempt, and overlapping calls can prevent that for ever.
After 120 s, the export therefore aborted the attempts.

**Fix:** After 120 s, the program's further calls are deferred instead, and it moves once its
attempts have ended. The deferral expires 5 s after the coordinator's last request.

**Cost:** A resize lasts until its longest running call has ended.

**Still open:** A shard without an engine takes the least busy one of another shard, and aborts its
attempts. Waiting for them would leave the empty shard's admitted calls without a token for a whole
output, beyond the progress bound, and reject its new programs for as long. An engine cannot serve
two shards, because one owner's lease and cache model cover all of its attempts.

**Test:** `tests/fault_simulation/test_resize_continuity.py`.
