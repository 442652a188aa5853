# A call that waited for a full guest was never promoted

**Found by** a model, testing the code for 0.4.0.

**Symptom.** With a threshold of 5 s and two long outputs on a guest, a 2-token call had no request after 170 s.

**Cause.** The shard gave a guest at most one attempt for each slot, so the adapter had no call to preempt for.

**Fix.** For a call beyond `promotion_threshold_s`, the limit is two attempts for each slot. A guest with a free slot is
still preferred. The limit keeps a backlog from filling the queue that the server's own shard shares.

**Cost.** Such a call can preempt a request of either shard.

**Tests.** tests/scheduler/test_guest_engines.py.
