# Records of 0.1.0 and 0.2.0 cannot tell some requests apart

**Found by** a model, testing 0.3.0. It is a limit.

**Symptom.** A call ID of those releases that is reused with another thinking budget gets the stored result, as does
a prompt constructed to have the XXH3 hash of a call of 0.1.0. After such a release deleted a program, new call IDs in
its conversation get 410.

**Cause.** Those releases ignored the budget, 0.1.0 stored no keyed hash, and their tombstones have no call IDs.

**Why there is no fix.** Requests with two budgets left identical records, so any rule answers both alike. Rejecting
both would take the stored result from every correct repeat that has a budget. Accepting both returns what that release
would have computed for either, since its server never saw the budget. A tombstone without IDs must reject every ID,
or a deleted call could run again.

The same holds for a parent's model and for whether a request named a model: 0.3.0 stored neither. Forwarded fields are
only in a keyed hash, which nobody can compute once its `secret` is replaced.

**A follow-up with new instructions** has the hash of a copy of its parent's prompt in 0.2.0, so only its last message is
compared. In a finished program that text is gone, and no fix is possible. For other programs, a prototype rebuilt the copy and
compared its hash. On the store of 0.2.0 in tests/store/test_upgraded_translations.py, it rejected 4 correct repeats. The gateway
infers from keyed digests whether 0.2.0 made a copy, and would have to rebuild it byte for byte. The prototype was discarded,
because each wrong inference takes a result from a correct client, while the bug needs a reused ID.

**Tests.** tests/gateway/test_legacy_calls.py shows what each release's records can tell apart.
