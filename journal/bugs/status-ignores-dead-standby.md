# `plas status` passed with a dead standby scheduler or gateway

**Found by** a model, testing 0.3.0.

**How it showed.** After a standby's crash, the command exited with 0, so a rolling restart went on to stop the owner.

**Cause.** It judged only shards, engines and store members. A node that had left for 30 s counted as removed.

**Fix.** An owner compares the live schedulers and gateways with the number that its configuration lists. It expects
no more than have ever run at once, because one node can be listed under two addresses. The shard's log keeps that
count, since at first an owner that had started after the node's end did not expect it.

**Cost.** Removing a listed node now includes removing its entry, and reloading the schedulers.

An unlisted node is covered by [a later fix](status-passes-unseen-faults.md).

**Test.** `tests/fault_simulation/test_missing_nodes.py`.
