# A shard lost its engines just as it returned

**Found by** a model, measuring the loss of a zone.

**Symptom.** A few calls from the first seconds of the outage waited inside surviving servers for 35 to 58 s.

**Cause.** The takeover followed a failover of the store, and took about 7.5 s. The hosts or the balancer then gave the shard's engines to other shards, and both sides filled them.

**Fix.** A host waits for 5 s more while its cell has a working shard. A new owner's first report has its whole demand. See [stream-failures](../stream-failures.md#the-engines-of-a-returning-shard).

**Cost.** The engines of a shard that one host cannot reach are idle for 5 s more.

**Tests.** `test_engine_waits_for_the_takeover_of_its_shard_unless_that_was_removed` (tests/balancing/test_stranded_engines.py) and
`test_first_report_of_a_new_owner_has_its_whole_demand` (tests/scheduler/test_dispatch_budgets.py).
