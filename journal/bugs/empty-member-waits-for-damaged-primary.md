# An empty member and a damaged primary waited for each other

**Found by** a second model, testing the fix for damaged pages. 0.3.0 has the bug too.

**Symptom.** With one inverted bit on the primary and one replaced disk, the empty member never rejoined, and reads of
the page never completed, although the third member was intact.

**Cause.** `pg_basebackup` rejects a damaged page, and the primary gave way only once both peers had caught up.

**Fix.** The primary also stops if one peer has caught up and the other is empty. It restarts as a standby with its data,
and all three elect. Among members with equal WAL, one that has read no damage wins. The quorum rules are unchanged.

**Cost.** One election. [Three gaps](damaged-member-keeps-winning.md) remained at first.

**Test.** `test_standby_replaces_a_damaged_primary_that_an_empty_member_cannot_copy` in
`tests/store/election_simulation/test_damaged_primary.py`.
