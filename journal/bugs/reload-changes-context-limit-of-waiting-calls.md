# A reload of `context_tokens` failed or truncated waiting calls

**Found by** a model, testing the code for 0.4.0.

**Symptom.** After the limit was raised, a server got the former limit as the `max_tokens` of a call that had none, and
rejected it. After it was lowered, an admitted call with a larger prompt got 1 of 100 tokens, or failed as an overflow.

**Cause.** The gateway derives the default `max_tokens` from the limit at the admission. The scheduler and the adapter
compared it, and the prompt, with the current limit.

**Fix.** `Sampling.context_tokens` records the lower of the gateway's and the scheduler's limit at the admission. Later
checks of that call use it.

**Cost.** A few bytes per open call. A higher limit does not help a call that was admitted before it. Open calls of earlier
releases use the current limit, as does the search for a larger engine after an overflow.

**Test.** tests/scheduler/test_context_limit_reload.py.
