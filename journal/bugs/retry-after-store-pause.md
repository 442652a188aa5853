# A retry ran its call again after a pause of the store

**Found by:** a model, testing 0.3.0.

**Symptom:** A call without an ID ended while the store was paused, and its client timed out. The
SDK's retry ran it again in a new program.

**Cause:** The call's waiter was removed when the result entered the open commit. The later
`Unsubscribe` found no waiter, so the call never became abandoned.

**Fix:** `AbandonedCalls` remembers a sent result until one tick after its commit. An `Unsubscribe`
in that time, or a disconnection before the commit, keeps it for one retry. A result that has left
for a gateway that then fails is not kept, because its client can have received it.

**Cost:** Two dictionary entries per result, for up to two ticks after its commit.

**Test:** `tests/scheduler/test_undelivered_results.py`.
