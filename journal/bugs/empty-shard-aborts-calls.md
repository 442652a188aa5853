# Calls ran again when a shard without engines took their engine

**Found by** a model, reviewing 0.3.0.

**Symptom.** All engines of one shard failed, and healthy calls of another shard were aborted and retried. On a real
server, their streams could end in `stream_diverged`.

**Cause.** An engine belonged to one shard at a time. The empty shard could not wait for a drain, which lasts as long as
the longest call, so the host aborted the donor engine's attempts.

**Fix.** The owner confirms with `DrainStarted` that it sends the engine no more calls. The host then adds the engine to
the empty shard, and each shard uses it through an `EngineView` that shows only its own attempts. Attempt IDs include the
shard's index.

**Cost.** One more command in the protocol. The new shard's placement does not count the remaining attempts.

**Later finds**, by a second model. The engine could only be suspended as a whole, so the former shard's attempts were
aborted if either lease ended. Now only the attempts of a shard without a lease are suspended. On a simulated engine they
give up their slots and cache meanwhile, and recompute their output. The engine also could not
[move again](donors-fill-same-shard.md).

**Tests.** tests/fault_simulation/test_empty_shards.py, on simulated engines and on servers.
