# A resize split the inferred programs that it moved

**Found by** two models, testing the first commit of 0.4.0.

**How it showed.** After `plas resize --shards 2`, the next turn of every moved conversation without IDs started a
new program with no service. During a rollout, it also changed its model.

**Cause.** An alias finds only a live program, and a program that moved between two calls arrived dormant. Before
its move, the alias was only in the source, which the target asked only for the request's own new ID.

**Fix.** An inferred program that was live until its export becomes live in the target, with its alias. A move
carries the request's alias, and the source has the program that it names moved first.

If that program has a running call, it cannot move yet. The gateway then submits a call without an ID to it by name,
once, so that a program that takes no call still gets a successor.

**Cost.** Idle inferred programs take memory in the target, as they did in the source.

**Limit.** A branch with a call ID still splits beside such a running call. The source cannot see the target's call
index, so two copies of the request could both be admitted. A fence in the source's memory would end at its takeover.
A durable reservation in the target's index would give 404 for good if the gateway then failed. Waiting for the move would
block the branch for the other call's whole duration. None of these was built. A conversation also splits if the source
has a takeover between the export and the import.

**Tests.** `test_conversation_without_ids_stays_one_program` in `tests/fault_simulation/test_resize_continuity.py`, and
`test_resize_branches.py` beside it.
