# `plas status` passed with a dead standby scheduler or gateway

**Found by** a model, testing 0.3.0.

**How it showed.** After a standby's crash, the command exited with 0, so a rolling restart went on to stop the owner.

**Cause.** It judged only shards, engines and store members. A node that had left for 30 s counted as removed.

**Fix.** An owner compares the live schedulers and gateways with the number that its configuration lists. It expects
no more than it has ever seen at once, because one node can be listed under two addresses.

**Cost.** Removing a listed node now includes removing its entry, and reloading the schedulers.

**Open.** An owner that has started since does not know of the dead node, and an unlisted node is awaited for only 30 s.

**Test.** `tests/fault_simulation/test_missing_nodes.py`.
