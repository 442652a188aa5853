# A guest's calls stalled while its server's shard was suspended

**Found by** a model, testing the code for 0.4.0.

**Symptom.** By the code, a healthy shard's calls on a guest were neither sent nor timed out while the server's own
shard had no lease.

**Cause.** Suspension stopped the whole adapter, and only the suspended group ran its timers.

**Fix.** Each attempt needs only the lease of its own shard. The groups of guests run the timers of a suspended server.

**Cost.** While a guest is active, the suspended shard's waiting attempts also time out, and return to it.

**Tests.** tests/engine/test_guest.py.
