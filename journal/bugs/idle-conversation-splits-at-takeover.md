# An idle conversation started a new program after a takeover

Found by a model, reading the manual of 0.5.0.

**Symptom.** A conversation without tool calls or a session lost its attained service if its shard changed owner while it was idle.

**Cause.** Reply aliases were only in memory, and a new owner restored those of live programs.

**Fix.** An inferred program that leaves memory gets a row in the call index for its last reply. The read that proves a program ID new also
looks up an alias that the shard does not know. [request-hash.md](../request-hash.md) had rejected this, because a row never changes, so a
few-shot example could join one program for ever. An idle program now admits such a call only if the reply is one of its last eight.

**Cost.** One row each time that such a program becomes idle, which expires with the program unless a call had a client's ID. One more key
in that read.

**Limits.** The first program with a given exchange and opening keeps its row. A session's alias has no row, because its target changes: after
a takeover, a later turn that is idle is found only by a tool call ID or `previous_response_id`.

**Tests.** tests/scheduler/test_inferred_programs.py.
