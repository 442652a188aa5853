# Slot probes measured a false limit

**Found by** a model, testing the fix of [unstated slots](long-streams-fill-unstated-slots.md) before its release.

**Symptom.** After a period of continuous prefills, 30 long streams waited up to 40 s or more on a vLLM server with over 240 free
slots. Behind a load balancer with two replicas, they waited from 3 s to over 40 s. A call that had only waited behind another
client's requests was billed for decodes.

**Cause.** Probes at the lowest priority starved behind the prefills, and their queue was taken for a full server. One replica's
count of running requests was taken for that of all. A count that included another client's requests was taken for proof that
the host's own ones ran.

**Fix.** Probes have the highest priority while the cache has space, and a queue shows no limit beside prefills. A limit that was
measured beside a queue or a full cache is tested again when that ends. Reports that omit a quarter of the started streams
measure nothing. Only reports without a queue confirm decodes, or end a request's wait for promotion.

**Cost.** While the host has a limit in doubt, it reads `/metrics` once more per second. An aborted unstreamed request's decodes
beside a queue count only in its upper bound.

**Tests.** tests/engine/test_slot_probe.py, test_cancelled_usage.py and test_server_promotion.py.
