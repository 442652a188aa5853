# A retry across the finalization ran twice, and a repeat waited for another cell

Found by a model, testing the upgrade from 0.5.0.

**Symptom.** The retry of a call without an ID ran again after `plas upgrade --finalize`, if it had `user` or an opening that was not
canonical. With such an opening, the repeat of a call with an ID waited for a failed cell that had never had the call.

**Cause.** Fleet version 6 changes the root and the hashes, which the retry key covered. Only a call with an ID was looked up in both
forms, and always first under its former root.

**Fix.** In an upgraded fleet, the retry key keeps its former value. A request without an ID is first probed under its former root, unless
that shard is out or fails before it answers; a first version then gave 503 after 30 s.
A request with an ID asks its own shard first if the other one is unavailable.

**Cost.** In an upgraded fleet, one more commit for such an opening without a tag or a session: for every marked retry, and for other
requests in the first hour in which a gateway serves version 6. They also wait up to 6 s for that shard's failover, or 12 s if it is silent.
The parameters of a call without an ID are hashed twice if it has an ignored field.

**Limits.** A retry across the finalization runs again if the cell of its first request is out too, or had diverted it.
[canonical-call-keys.md](../canonical-call-keys.md) says why a new call with an ID still needs both cells.

**Tests.** tests/fault_simulation/test_finalization.py and tests/known_issues/test_former_root_outage.py.
