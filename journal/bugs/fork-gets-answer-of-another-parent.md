# A fork got the answer to another conversation

**Found by** a model, reviewing the fix of forked-sessions-share-call-ids.md, which caused it.

**Symptom.** One session followed up two sessions' `turn-1` with the same input and call ID. The second request got the
first one's answer instead of 422.

**Cause.** A request's hashes named its parent only by call ID, which is unique only within the parent's root.

**Fix.** A fork's keyed hash and unkeyed checksum also cover that root.

**Cost.** Two short hashes per fork.

**Test.** tests/gateway/test_forked_sessions.py.
