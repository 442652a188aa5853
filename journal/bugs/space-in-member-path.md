# Members crashed if the path of their data directory had a space

**Found by** a model, testing unusual paths. 0.3.0 has the bug too.

**Symptom.** Each standby's supervisor exited as soon as its replication started, and `plas up` failed.

**Cause.** `pg_stat_wal_receiver.conninfo` does not quote its values, and it holds the path of the password file. The
supervisor parsed it as a connection string.

**Fix.** It reads `sender_host` and `sender_port` of the same row.

**Cost.** None.

**Test.** `test_members_copy_and_rewind_in_a_path_with_a_space` in `tests/store/test_member_environments.py`.
