# A primary that stopped during a partition left no primary after the partition healed

**Found by** a model, reviewing the fix for [a clean restart beside a lost member](restart-beside-lost-member.md),
which caused it. 0.3.0 recovered.

**Symptom.** A standby was cut off, the primary got SIGTERM, and the link healed. Both others stayed standbys until the
stopped member returned.

**Cause.** The stopping primary removes the cut-off member from etcd. That member's etcd exited after the partition, and
each exit of etcd restarted Patroni and PostgreSQL. A restarted standby counts only in an election of all three.

**Fix.** A caught-up standby keeps Patroni and PostgreSQL running while its etcd joins an existing cluster. It still restarts
them if it bootstraps a new cluster, and so does every other member after any exit of etcd. The election's rules are
unchanged: a vote still belongs to one run of PostgreSQL.

**Cost.** A standby that misses a bootstrap and joins that cluster later relies on Patroni to notice the new cluster ID.
The promotion hook does not depend on Patroni's view.

**Test.** `test_standbys_elect_a_primary_after_a_partition_during_which_the_primary_stopped` in
`tests/store/election_simulation/test_clean_restarts.py`, and `test_standby_keeps_running_while_its_etcd_rejoins` in
`tests/store/test_members.py`.
