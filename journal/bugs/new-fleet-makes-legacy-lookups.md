# A new fleet made lookups for older releases

Found by a model, testing 0.5.0.

**Symptom.** While one cell was out, repeats of the other cell's calls got 503 if they had a `filename`, or a `prompt_cache_key` in a fleet
whose scheduler had restarted before the first engine enrolled.

**Cause.** Every fleet looked under the root of 0.4.0. The lookups for earlier releases depended on a flag that took any epoch above 1 for
proof of such calls.

**Fix.** The slot map tells how a fleet began. Release 0.5.0 stored a fleet version only in `plas init`, so a stored 5 proves a new fleet,
whatever that flag says. The finalization and a recovery keep that in `initial_fleet_version`. In an older fleet, a repeat asks its own
shard before it waits for another.

**Cost.** None.

**Tests.** tests/fault_simulation/test_cell_isolation.py.
