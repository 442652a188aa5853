# A garbage collection visited all open calls

**Found by** a model, timing the events of the code for 0.6.0. Release 0.5.0 has the same cause.

**Symptom.** During a burst of 8,000 calls, collections paused a host, a gateway or a scheduler for 120 to 230 ms.

**Cause.** The thresholds made collections rare, so the young generations held up to 400,000 objects.

**Fix.** Nodes collect them every second and after a growth of 20,000 objects. A full collection follows lasting growth of the heap.
See [event-budgets](../event-budgets.md#garbage-collections).

**Cost.** About 1% of a node's CPU time.

**Tests.** tests/runtime/test_garbage_collection.py.
