# A fork's new call matched a deleted call of its parent's session

**Found by** a model, reviewing the fix of forked-sessions-share-call-ids.md.

**Symptom.** In an upgraded fleet, a fork got 410 if a deleted program of its parent's session had had its call ID.

**Cause.** Release 0.3.0 stored forks under the parent's root, and a tombstone does not record its call's release.

**Fix.** A follow-up is never older than its parent. The gateway ignores the tombstone if the parent has the checksum
that 0.4.0 has added.

**Cost.** One more read of the parent in that case.

**Limit.** A fork of a parent from before 0.4.0 still gets 410. The tombstone has only a hash of the call ID, so
admitting the call could run a deleted one again.

**Test.** tests/gateway/test_forked_sessions.py, which ends with an expected failure for the limit.
