# Two schedulers took a large shard from each other

**Found by:** a model, testing 0.3.0.

**Symptom:** With a third of a core per scheduler and 5,000 long programs, one pause of the owner
caused up to 11 acquisitions, and no reply for 49 s.

**Cause:** The replay of a log blocks the heartbeats. After 3 s the peer acquired the shard, and
was silent in turn.

**Fix:** After a replay, a scheduler lets no lease expire for three times that replay's duration, so
the second acquisition is the last. A refused connection still ends a lease at once. A replay in a
thread would save the second acquisition, but its contention for the GIL looks like a slow link.

The commit that ends this grace also renews its owner's lease, because it can precede the owner's
next heartbeat.

**Open:** Schedulers with about 5% of a core can still exchange a shard without any pause. An expected
failure simulates one way: each owner stalls again after its first commit. A longer grace, or a lease
that grows with each false takeover, would also delay the failover after repeated pauses, so neither
was built.

**Cost:** Until the shard's next commit, the pause or partition of a peer is noticed that much later.

**Test:** `tests/fault_simulation/test_slow_takeover.py`, `tests/scheduler/test_leases.py`.
