# A retry just after a takeover ran its call again

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** A gateway and a scheduler were killed together. All 10 retries of running calls became second calls.

**Cause.** For 2 s after a takeover, no retry can claim a call, because the first client's gateway may still resend its
request. A retry in that window was admitted as a new call, and one that had waited for the new owner always fell in it.

**Fix.** The shard holds the retry until the first request returns or the window ends, and then serves it as if it had
just arrived. It holds that request alone, since a queue per program would also block the resend for which it waits.

**Cost.** Such a retry, or another client's marked request with an equal body, waits up to 2 s.

**Test.** `test_one_retry_just_after_a_takeover_joins_the_call_of_a_lost_gateway`
(tests/scheduler/test_undelivered_results.py) and tests/fault_simulation/test_retried_calls.py.
