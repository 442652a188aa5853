# A resize split the inferred programs that it moved

**Found by** two models, testing the first commit of 0.4.0.

**How it showed.** After `plas resize --shards 2`, the next turn of every moved conversation without IDs started a
new program with no service. During a rollout, it also changed its model.

**Cause.** An alias finds only a live program, and a program that moved between two calls arrived dormant. Before
its move, the alias was only in the source, which the target asked only for the request's own new ID.

**Fix.** An inferred program that was live until its export becomes live in the target, with its alias. A move
carries the request's alias, and the source has the program that it names moved first.

**Cost.** Idle inferred programs take memory in the target, as they did in the source. A conversation still splits
if its program has a running call in the source at that moment, or if the source has a takeover between the export
and the import.

**Test.** `test_conversation_without_ids_stays_one_program` in `tests/fault_simulation/test_resize_continuity.py`.
