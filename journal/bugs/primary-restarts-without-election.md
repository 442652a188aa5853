# A crashed primary restarted without an election

**Found by** a model, testing 0.3.0.

**Symptom.** After a crash of PostgreSQL alone, a primary with damaged WAL or an old directory came back as the
primary, without commits that both standbys held. The cell stopped.

**Cause.** Neither the postmaster's own crash restart nor Patroni's restart of a primary calls `pre_promote`.

**Fix.** `restart_after_crash` is off and `primary_start_timeout` is 0, so every start is that of a standby.

That is not enough. Before such a start, Patroni runs crash recovery in single-user mode, which switches to a new WAL
segment and writes a checkpoint. A member that had lost up to 16 MB of WAL then outranked the intact ones, also after a
power loss of all three. A wrapper now skips that step: a standby recovers without writing WAL, and `pg_rewind` runs its
own recovery. A former primary whose WAL has not diverged now needs no rewind.

**Regression,** found by a second model. The wrapper was an executable file in the data directory, so no member started
on a volume mounted `noexec`. Both wrappers are now links to a launcher in the package, which passes their scripts to the
shell. The test is `tests/store/test_member_scripts.py`.

**Cost.** The crash of one backend causes an election. With one member down, that needs [another proof](crash-beside-lost-member.md).

**Test.** `test_primary_with_damaged_wal_loses_no_commit` in `tests/store/test_member_disks.py`.
