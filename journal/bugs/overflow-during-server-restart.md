# A call failed as a context overflow while the larger server restarted

**Found by:** a model, testing 0.3.0.

**Symptom:** The only server that could hold a prompt crashed. The retry went to a smaller one, and
failed for good.

**Cause:** The shard decided by the engines that were usable at that instant.

**Fix:** The shard remembers its largest context of the last 5 minutes, also in its log. A call that
only an absent engine can hold is suspended until that engine returns or the time has passed. The
log has the time of the loss, since a model that tested this fix saw each takeover restart it.
An engine counts from its enrolment, because the reproduction could crash it before the next tick.

**Cost:** For 5 minutes after the largest server is removed, an oversized prompt waits before it
fails. No fix is possible for that: a removal looks like a restart, and the failure is final.

**Tests:** `tests/scheduler/test_engine_absence.py`, and an expected failure in `test_lost_engines.py`.
