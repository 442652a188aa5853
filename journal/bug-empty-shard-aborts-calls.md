# Calls ran again when a shard without engines took their engine

**Found by** a model, reviewing 0.3.0.

**Symptom.** All engines of one shard failed, and healthy calls of another shard were aborted and retried. On a real
server, their streams could end in `stream_diverged`.

**Cause.** An engine belonged to one shard at a time. The empty shard could not wait for a drain, which lasts as long as
the longest call, so the host aborted the donor engine's attempts.

**Fix.** The owner confirms with `DrainStarted` that it sends the engine no more calls. The host then adds the engine to
the empty shard, and leaves a `MovedEngine` in the former one, which forwards the commands and reports of the remaining
attempts. An engine that is already draining can move in the same way. Attempt IDs include the shard's index.

**Cost.** One more command in the protocol. The new shard's placement does not count the remaining attempts. An engine can
only be suspended as a whole, so they are aborted if the new shard gives no lease for 30 s or, on a simulated engine, if
their own lease ends. Both need a second fault before those calls end.

**Regression**, found by a second model. After a second failure, a donor drained an engine that could not move again yet,
and the empty shard waited for long calls. Such an engine is no longer drained. If no other one arrives in 5 s, its former
shard's attempts are aborted, so that it can move.

**Tests.** tests/fault_simulation/test_empty_shards.py, on simulated engines and on servers.
`test_attempts_outlast_a_lost_lease_during_the_move` is expected to fail.
