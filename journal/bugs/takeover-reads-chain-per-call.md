# A takeover read a chain once per open call

**Found by:** a model, testing 0.3.0.

**Symptom:** Three programs with a chain of 4,000 calls and a fan-out of 1,000 stalled a planned
takeover for 18 s or more.

**Cause:** Each open call's prompt was built by decoding all of its ancestors.

**Fix:** `ParentContexts` keeps the last chain that it has read, and decodes only the calls that are
not on it. Open calls that alternate between separate long chains still read each one.

**Cost:** One cached chain per shard.

**Test:** `tests/scheduler/test_large_prompts.py`.
