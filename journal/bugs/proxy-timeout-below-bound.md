# The supplied proxies could time out before the progress bound

**Found by** a model, comparing the documents of 0.5.0.

**Symptom.** The manual requires a read timeout above `worst_case_bound_s`, which can be hours. The supplied files had 3,700 s.

**Cause.** The value covered only the longest `wait_s` and the default bound.

**Fix.** Both wait 24 days for a gateway. HAProxy keeps 3,700 s for its clients.

**Cost.** Behind nginx, a call on a paused gateway waits until its client leaves.

**Test.** `test_unstreamed_call_outlasts_the_timeouts_that_limit_clients` (tests/operations/test_haproxy.py).
