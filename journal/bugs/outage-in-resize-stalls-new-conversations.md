# New conversations waited for a failed cell

Found by a model, testing 0.5.0.

**Symptom.** With the source of a resize down, new conversations in its reassigned slots got 503. After a resize, 1 in 16 waited too. So did
every new turn of an agent, and the retry of a diverted request that had got 429.

**Cause.** The gateway checked only the slot's new shard, had four fallback roots that could all share the cell, and diverted no request
with a history or a retry count.

**Fix.** See the [later extensions](../cell-outage.md#later-extensions).

**Cost.** In a resized fleet, an untagged call takes about 30 µs more. In the hour after a diversion, a new program takes 7 probes instead
of 5, or 13 behind a proxy, where a conversation took 9 and a turn 5. A new turn is diverted even if its session's program is still active
in the failed cell, or if it is an unmarked retry, which then runs again. `Submit` has one more field.

**Tests.** tests/fault_simulation/test_cell_isolation.py.
