# With one member down, a clean restart of a second stopped commits

**Found by** a model, testing 0.3.0.

**Symptom.** Two members ran on intact disks, and nothing committed until the third returned.

**Cause.** etcd keeps no data, so it lost its quorum for good, and a restarted member could have an old disk.

**Fix.** After SIGTERM, once PostgreSQL has ended, the member removes the lost member and itself from etcd. The survivor
keeps a quorum and admits it again. A standby then catches up as usual. A primary first leaves the note about its
[sole standby](crash-beside-lost-member.md) in etcd, and takes it out before its next start. Its disk is never believed.
If the loss is too recent for that note, the primary keeps serving after SIGTERM until it has one, for up to 20 s.

**Remaining.** After SIGKILL or a power loss, no fix is possible. Let `a` be the primary, with `c` silent and `b` restarted.
Either `b` merely crashed, or `b` and `c` were cut off, elected `c` and committed, and `b` came back on an old disk.
`a` and `b` see the same messages and disks in both histories, and in the second a commit by `a` would fork the store.

**Cost.** If the lost member was only cut off, its etcd must [rejoin](etcd-rejoin-costs-standby-its-vote.md) when it returns.

**Test.** `tests/store/election_simulation/test_clean_restarts.py`, and
`test_commits_continue_after_a_restart_while_a_member_is_down` in `tests/store/test_member_disks.py`.
