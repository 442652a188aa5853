# One cut link stopped the replicated store

**Found by** a model, testing 0.3.0.

**Symptom.** With the link between the primary and etcd's leader cut, commits stopped after 30 s, often until the
repair. So they did when one standby was cut off soon after the other's partition had healed.

**Cause.** Patroni demoted a primary without an etcd quorum, although quorum commit needs no such fencing. In the
election that followed, the member that saw both peers waited for one that saw too few voters to win.

**Fix.** Patroni's `retry_timeout` is 30 minutes. Members publish which peers they do not reach. etcd's leadership moves
to the member that reaches most, a candidate counts only on the voters that it reaches, and `plas status` reports the cut.

**Cost.** A cut-off primary keeps running, unable to commit, until it sees its successor.

**Test.** `tests/store/election_simulation/test_scenarios.py`, and `test_primary_commits_without_an_etcd_quorum` in
`tests/store/test_members.py`.
