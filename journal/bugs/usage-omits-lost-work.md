# Usage omits the work that a lost engine had not reported

**Found by** a model, reviewing the code for 0.4.0.

**Symptom.** After an engine or its host fails, `service_us` in `/v1/usage` can be below the work that was done. It also
omits a cancelled unstreamed request on a real server, as a second model found.

**Cause.** It is the sum of the engines' reports. A simulated engine reports at least once per grant, and a real server
reports nothing before the end of an unstreamed request.

**Fix.** None is possible. A server that crashes before its first step and one that crashes before its last send the same
bytes, and so do a queued and a running request until they are cancelled. The grant is the only upper bound, and a program's own `service_us` includes it (P3). Usage is meant for billing, and
a real server's grant covers an output that fills the context, so it would bill work that was never done.

**Cost.** The operator bears that work. Token counts describe results, and are complete.

**Tests.** Expected failures in tests/scheduler/test_lost_engines.py and tests/engine/test_cancelled_usage.py.
