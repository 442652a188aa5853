# Behind a proxy, a turn's first call took six commits

**Found by** a model, testing 0.5.0.

**Symptom.** Behind the supplied HAProxy or nginx, plas added about 85 ms to a turn's first call, and 45 ms to a follow-up.

**Cause.** The shortcuts for calls without an ID required a first send, and `X-Plas-Request-Id` marks each request as a possible resend.

**Fix.** They now hold for resends too. See [call-path](../call-path.md).

**Cost.** None measured.

**Tests.** tests/scheduler/test_lookups.py and test_call_index.py; tests/fault_simulation/test_first_calls.py and test_proxy_resends.py.
