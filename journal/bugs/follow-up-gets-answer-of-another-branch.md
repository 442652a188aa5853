# A follow-up got the answer to another branch

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** Two conversations with one opening began with one call ID under different `prompt_cache_key`s.
Their follow-ups had the same input and call ID, and no key. The second got the first one's answer instead of
422.

**Cause.** The hashes named the parent by its call ID, and for a fork by its root. A call ID is unique only
within a program.

**Fix.** The checksum of every follow-up covers its parent's program ID. Except for a fork, the keyed hash is
unchanged, so repeats of earlier releases' calls match as before.

**Cost.** One short hash per follow-up. A call from before 0.4.0 has no checksum, so such a reuse of its ID
still gets its result.

**Test.** `test_call_id_is_reused_if_only_the_cache_key_of_the_parent_differs`
(tests/gateway/test_forked_sessions.py).
