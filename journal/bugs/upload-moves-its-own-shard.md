# A large commit moved its shard from one scheduler to the next

Found by a model, in the fleet simulation, while it tested the probe of the store's link.

**Symptom.** Every scheduler had 300 KB/s to the store, with a queue of 1 s. A commit of 5 MB caused 20 takeovers in 200 s, and its
call got no reply.

**Cause.** The upload delayed its sender's heartbeats, so the idle peer took the shard and repeated the upload. The first one ended
earlier and was fenced. Its sender then seemed fast, and took the shard back just before the second one ended.

**Fix.** After a fenced commit, a scheduler's reported round trip does not fall for as long as that commit took.

**Cost.** The shard can still move before the commit ends. A repaired scheduler gets its shards back later, by that duration.

**Test.** `test_commit_ends_although_its_upload_delays_heartbeats` in tests/fault_simulation/test_store_bandwidth.py.
