# No restart applied a lower `max_connections`

**Found by** a model, testing 0.3.0.

**Symptom.** After two rolling restarts with `max_connections = 150`, all three servers still ran with 300.

**Cause.** A standby needs at least the value that the last primary started with, so Patroni takes it from `pg_control`.
Every member starts as a standby, so no primary ever started with less. Four other settings have the same rule.

**Fix.** A primary whose value exceeds its configuration has Patroni restart it as the primary, once both peers have caught
up. Its status holds off an election meanwhile. The standbys then restart one at a time, and `plas status` fails until
they have. Each supervisor restarts PostgreSQL at most once for this.

A start without an election [once lost commits](primary-restarts-without-election.md), by replaying damaged WAL. The
wrapper of `postgres` therefore allows it only after a clean shutdown, which leaves nothing to replay.

**Cost.** Commits pause for about 2 s. If that restart hangs, the failover waits for up to 30 s.

**Test.** `test_restart_applies_a_lower_max_connections` in `tests/store/test_members.py`, and
`test_primary_starts_only_after_a_clean_shutdown` in `tests/store/test_member_scripts.py`.
