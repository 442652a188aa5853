# One exception ended a whole process

**Found by** a model, testing 0.5.0.

**Symptom.** With an exception for one program, both schedulers exited again and again, and programs of other shards got 503. An
exception of one server's adapter, such as a `ZMQError`, ended its host. Several background tasks could end unseen.

**Cause.** Ending the process was the only way to discard a half-applied change, and the cause returned with each takeover.

**Fix.** Each exception costs its shard, server, request or task, and a cause that repeats is quarantined. See
[containment](../containment.md).

**Cost.** One more method call for each call of a server's engine and of the statistics. It was not measured.

**Tests.** tests/fault_simulation/test_containment.py, tests/faults/test_contained_failures.py and tests/runtime/test_supervision.py.
