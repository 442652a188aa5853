# The supplied proxies could time out before the progress bound

**Found by** a model, comparing the documents of 0.5.0.

**Symptom.** The manual requires a read timeout above `worst_case_bound_s`, which can be hours. The supplied files had 3,700 s.

**Cause.** The value covered only the longest `wait_s` and the default bound.

**Fix.** Both wait 24 days for a gateway. HAProxy keeps 3,700 s for its clients. A model that tested this fix found that nginx then kept the unstreamed calls of a
machine that had restarted without closing them, so it now sends TCP keepalives.

**Cost.** Behind nginx, a call on a paused gateway waits until its client leaves.

**Test.** `test_unstreamed_call_outlasts_the_timeouts_that_limit_clients` (tests/operations/test_haproxy.py) and
`test_connections_to_gateways_have_tcp_keepalives` (tests/operations/test_nginx_resends.py).
