# A gateway's graceful stop failed large requests behind HAProxy

**Found by** a model, testing 0.5.0.

**Cause.** The gateway closed its port at once. Until two checks had failed, HAProxy's TCP hop accepted connections for it, and
only a request that fits the buffer of 1 MiB can be sent again.

**Fix.** A gateway that such a proxy has checked in the last 2 s fails `/health` for 2 s after SIGTERM, and serves meanwhile.

**Cost.** That stop takes 2 s longer.

**Test.** `test_large_requests_survive_the_graceful_stop_of_a_gateway` in `tests/operations/test_haproxy.py`. It replaces a test
that had removed the health check, and so could not pass with this fix.
