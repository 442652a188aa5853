# A resize split the inferred programs that it moved

**Found by** two models, testing the first commit of 0.4.0.

**How it showed.** After `plas resize --shards 2`, the next turn of every moved conversation without IDs started a
new program with no service. During a rollout, it also changed its model.

**Cause.** An alias finds only a live program, and a program that moved between two calls arrived dormant. Before
its move, the alias was only in the source, which the target asked only for the request's own new ID.

**Fix.** An inferred program that was live until its export becomes live in the target, with its alias. A move
carries the request's alias, and the source has the program that it names moved first.

If that program has a running call, it cannot move yet. The gateway then submits the call to it by name,
once, so that a program that takes no call still gets a successor.

A call with an ID must not be admitted by both shards. The target admits it only after an export has shown that the source's
index lacks the ID. The source remembers the IDs of those exports, and declines a branch that has one. It declines every branch
with an ID if that memory is incomplete: after a takeover during the resize, or 200,000 IDs.

**Cost.** Idle inferred programs take memory in the target, as they did in the source. The IDs take up to about 20 MB per source
shard until its next resize or takeover.

**Limit.** A declined branch starts a new program. A conversation also splits if the source has a takeover between the export
and the import.

**Tests.** `test_conversation_without_ids_stays_one_program` in `tests/fault_simulation/test_resize_continuity.py`, and
`test_resize_branches.py` beside it.
