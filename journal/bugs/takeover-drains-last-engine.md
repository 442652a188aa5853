# A takeover drained a shard's last engine

**Found by** a model, retesting a scheduler restart after an engine's move.

**Symptom.** In 4 of 6 runs, the donor shard had no engine for 6 s after the restart, and all of its calls ran again.

**Cause.** Two hosts can offer an engine at once, and the owner then defers the drain of its last one. The host's snapshot
did not distinguish that drain from a shutdown. The next owner started it, and both engines moved away, so that their
attempts had to be aborted for one to return.

**Fix.** `Snapshot.rebalancing` lists the drains that the owner may still defer.

**Cost.** One more field in the protocol. After an attachment, such a drain starts one tick later.

**Test.** `test_attempts_outlast_a_restart_of_the_schedulers` in tests/fault_simulation/test_empty_shards.py.
