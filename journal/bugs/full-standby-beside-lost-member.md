# With one member down, a full disk on the standby stopped commits until all three ran

**Found by** a model, testing the members on small file systems. 0.3.0 has it too.

**Symptom.** Commits did not resume once space was freed. No data was lost.

**Cause.** The standby's etcd exits on the full disk, which ends the quorum. The primary then cannot admit a new one, and
Patroni does not start without a quorum.

**Fix.** While a peer is unreachable, the supervisor restarts a crashed etcd on its own data, once there is space. etcd runs without
fsync, but it writes each vote and entry to its log before it answers, and the page cache outlasts the process. The supervisor has
kept running, so the machine has too. It flushes the files first, which reveals a write that the kernel has dropped.

**Remaining.** If the supervisor restarts before etcd has resumed, the data is gone, as [after a kill](restart-beside-lost-member.md).

**Cost.** None.

**Test.** `test_commits_continue_after_crashes_of_etcd_and_postgres_while_a_member_is_down` in `tests/store/test_member_disks.py`, and
the full disk in `tests/store/election_simulation/test_scenarios.py`.
