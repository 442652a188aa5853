# A retry ran again after a resize had moved its named program

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** 6 of 10 calls with `X-Program-Id` and no call ID ran twice.

**Cause.** An idle program with a name arrived dormant, so the target did not know its abandoned calls.

**Fix.** A program with abandoned calls arrives live.

**Cost.** None.

**Test.** `test_retry_joins_its_call` (tests/fault_simulation/test_retried_calls.py).
