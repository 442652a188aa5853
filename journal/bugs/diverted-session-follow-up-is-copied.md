# A follow-up with a call ID left its diverted program

Found by a model, testing 0.5.0.

**Symptom.** In a session whose cell was out, a follow-up with `previous_response_id` and a call ID got 503. After the cell's return it
started a new program.

**Cause.** A diverted program has a fallback root, so the gateway took the session's header for that of another session, and copied the
conversation into the session's own shard.

**Fix.** From fleet version 6 on, the response ID of a diverted session says so, and its follow-up stays. The request alone thus selects
the shard, and a follow-up that an earlier version has copied is still found without a lookup in the failed cell.

**Cost.** Those response IDs are 4 characters longer.

**Tests.** tests/fault_simulation/test_cell_outage.py.
