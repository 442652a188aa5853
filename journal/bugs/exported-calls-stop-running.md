# Admitted calls stopped if a resize died between an export and its import

**Found by** a model, testing the first commit of 0.4.0.

**How it showed.** `plas resize` died together with the new cell's scheduler. 7 of 30 admitted calls had not run
after the progress bound, on idle engines, and no shard listed them as waiting.

**Cause.** An export stores a program with its open calls as dormant. Only the coordinator, or a gateway with a
request for that program, imported it.

**Fix.** Once a resize has kept one map version for 20 s, each gateway moves and purges the stored programs that
its cell must hand over, eight at a time. It aborts no attempt, and does not end the resize.

**Cost.** Such calls wait 20 to 40 s. Gateways also repeat some of a live coordinator's moves during a long last
step, and `plas resize` does not count the programs that they have moved. A cell without a gateway is not covered.

**Test.** `test_exported_call_runs_although_the_coordinator_has_died` in `tests/fault_simulation/test_resize_continuity.py`.
