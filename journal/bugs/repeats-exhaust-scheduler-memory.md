# Repeats of a large result exhausted a scheduler's memory

**Found by** a model, testing 0.5.0.

**Symptom.** 1,000 concurrent repeats of a call with log probabilities took a scheduler to 3.4 GB.

**Cause.** A connection had no backpressure. The scheduler read results faster than the gateway rendered them, and buffered the difference.
The gateway likewise rendered faster than clients read, and then closed their connections.

**Fix.** Large reads wait while their connection is congested, and small replies pass them. A gateway renders a large result only when it
has room, and fetches those beyond its budget again. See [backpressure](../backpressure.md).

**Cost.** About 1 µs per message. In an overload, a result can cross the network twice.

**Tests.** tests/runtime/test_rpc_frames.py, tests/scheduler/test_backpressure.py, tests/gateway/test_large_results.py.
