# A prompt failed although another shard's server could hold it

**Found by** a model, testing 0.3.0.

**Symptom.** With two shards and servers of 256 and 2,048 tokens, the programs of the smaller server's shard got
`context_length_exceeded` for a prompt of 330 tokens.

**Cause.** Each engine belongs to one shard, and a call ran only on the engines of its own.

**Fix.** Each command frame states the shard's longest context. A host with a larger server adds it to that shard as a
guest: an engine with its own index and lease, whose attempts share the server's queue, slots and health checks. The policy
and the engine counts omit guests. A guest gets only calls that have overflowed the shard's own engines, oldest
first. Moving the server instead would drain it for each such call, and leave
a shard without engines. A second adapter for it would take the other's requests for a stall.

**Cost.** None while all servers have one context length. Each such call is first rejected by a smaller server.
Servers of other cells are not used, and `max_model_len` is still the
context that every shard has by itself.

**Open.** A prompt that only another cell's server can hold still fails. A gateway cannot send the call there, because
its ID, dependencies and service belong to its program's shard. A guest would need a host with the connections and
leases of a second cell, so that one cell's load delays another. That was not tried.
tests/engine/test_context_across_cells.py is expected to fail.

**Tests.** tests/engine/test_context_across_shards.py and tests/scheduler/test_guest_engines.py.
