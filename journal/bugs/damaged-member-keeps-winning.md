# Beside an empty member, a damaged primary won again or kept its page

**Found by** models, while fixing and testing the handover of a damaged primary.

**Symptom.** With one member empty, a primary with a damaged page stopped and became the primary again. If it lost, it
kept the page as a standby. If no client read the page, the empty member's copy failed for ever.

**Cause.** The primary stopped at once, with WAL that its standby lacked, and restarted with the leader key. Nothing
replaced a standby's data. PostgreSQL's statistics did not show the one damaged page that `pg_basebackup` had rejected.

**Fix.** The primary waits until the intact standby follows it, and shuts down cleanly, which sends all of its WAL. A
damaged member promotes only if the election has chosen it. Once both peers have caught up, it copies the primary, and
keeps its own data until that copy works. A wrapper of `pg_basebackup` reports damage to its source. The quorum rules
are unchanged.

Copying with `--no-verify-checksums` was rejected: it would put the page on two members.

**Cost.** The standby's copy needs free space for a second database. Until it is done, `plas status` fails.

**Test.** `tests/store/election_simulation/test_damaged_primary.py`, and
`test_damaged_page_beside_an_empty_member_is_replaced` in `tests/store/test_member_disks.py`.
