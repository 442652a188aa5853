# A deposed owner renewed engine leases, and kept its gateway healthy

Found by a model, testing 0.3.0.

**Symptom.** A machine with a shard's owner, an engine host and a gateway was cut off. Its engine ran its calls to
the end beside their retries. Its gateway answered `/health` with 200, and an SDK client stalled there for the whole partition.

**Cause.** An owner learns of its successor only from the store. Without the store, it went on as before.

**Fix.** An owner renews leases only while the store has answered a heartbeat within 3 s, the silence after which a
successor can take over. The last lease then ends 6.5 s after that heartbeat, and the successor retries after 7 s at the
earliest. Announcements carry the same condition. A gateway counts an owner without a store as unreachable if it also
lacks a connection to another scheduler, which can be the successor. In a mere store outage it reaches all of them, and stays healthy.

The owner keeps its shards, so a store outage still causes no takeover.

**Limit.** Behind a firewall that rejects connections, the successor takes over after 1 s, and a second model measured up to 1.2 s of overlap.

**Cost.** In a store outage of more than 6.5 s, simulated engines pause, and real servers get no new request. Most had
already stopped, because each grant and dispatch needs a commit.

**Tests.** tests/scheduler/test_deposed_owner.py.
