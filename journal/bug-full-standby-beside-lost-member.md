# With one member down, a full disk on the standby stops commits until all three run (open)

**Found by** a model, testing the members on small file systems. 0.3.0 has it too.

**Symptom.** Commits do not resume once space is freed, or after a restart of the standby. No data is lost.

**Cause.** The standby's etcd exits on the full disk, which ends the quorum. The primary then cannot admit it again, and
Patroni does not start without a quorum.

**Why it is open.** No fix was tried, because each candidate drops a safety rule. etcd runs without fsync, so a restart on
its old data could forget a vote. A new cluster of two members could exist beside one that the third member still uses,
and its leader key could make a standby count as caught up with a deposed primary.

**Test.** The expected failure `test_commits_continue_after_a_full_disk_on_the_standby_while_another_member_is_down` in
`tests/store/election_simulation/test_scenarios.py`.
