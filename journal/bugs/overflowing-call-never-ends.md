# An overflowing call was repeated without end, or waited for no server

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Under a baseline policy, a prompt went back to the server that it had overflowed, 2,489 times in 30 s.
After a reload had lowered `limits.context_tokens`, an oversized prompt waited instead of failing.

**Cause.** The baselines ignored the context that a call needs. The shard took the context that it had recorded
under the earlier limit for that of a restarting server.

**Fix.** A baseline binds such a call to the least loaded engine that can hold it. No call waits for a context above
the current limit.

**Cost.** A baseline still counts the program's context on its former engine.

**Test.** tests/scheduler/test_engine_absence.py.
