# Admitted calls were cancelled without a gateway, and at a model's retirement

**Found by** a model, testing 0.5.0.

**Symptom.** A call without an ID was cancelled after 60 s without its gateway, although its client still waited. Retiring a
model cancelled its open calls.

**Cause.** The timeout ran during outages, and took a paused gateway for a dead one. Retirement and replacement shared one rule.

**Fix.** The timeout stops while no gateway or store is reachable. A silent gateway's calls get 600 s, the default timeout of the
stock SDKs. A retired model serves its open calls, and `plas up` keeps its engine hosts until they have ended.

A new owner has no record of a gateway that was paused just before the takeover. Gateways also connect to schedulers without a shard, so it
gives its restored calls 600 s if it has seen any gateway time out in the last 600 s. Always giving them 600 s was built and dropped: after
a restart of the whole fleet, calls that nobody retries then ran ten times as long.

**What remains.** A call must become final. So a retired model's calls are cancelled after 60 s without an engine, those of a model
that is replaced in place at once, and a call without an ID after its timeout, since nobody could name it.

**Cost.** After the loss of a gateway's machine, a call that nobody retries can run for 600 s.

**Tests.** tests/scheduler/test_dropped_work.py, tests/scheduler/test_retry_timeouts.py and
`test_reload_adds_retires_and_restores_simulated_models`.
