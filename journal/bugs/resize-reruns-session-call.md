# During a resize, a session's call ID ran in two shards

**Found by** a model, testing 0.5.0.

**How it showed.** An acknowledged ID ran again with another result, two concurrent copies both ran, and a repeat whose
parent was deleted got 400. No process had failed.

**Cause.** The target kept the source's answer that the ID was absent. The source refused such an ID only for reply
aliases, and admitted it through a session.

**Fix.** The source refuses every ID that it has reported, at admission. See [call ownership](../call-ownership.md).

**Cost.** The source logs up to three keys for each reported ID.

**Test.** `tests/fault_simulation/test_resize_sessions.py`, and `python -m tests.fault_simulation --subagents`.
