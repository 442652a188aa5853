# A clean restart beside a member with a full disk stopped commits

**Found by** a model, testing 0.5.0.

**How it showed.** One standby was down with a full disk. After SIGTERM and a start of another member, no call completed.

**Cause.** Only a silent member counted as lost, and the full one's supervisor still sent statuses. The stopping member
therefore did not shrink etcd, which lost its quorum. A crashed etcd did not resume either, and the primary named no sole standby.

**Fix.** `PeerStatuses.is_lost` also covers a member whose disk is full and whose etcd or PostgreSQL is down. Such a member
asks for no admission to etcd until it has space, because an added member that cannot start takes the quorum from a single peer.

The restart request for lower `postgres_parameters` was sent once, even if Patroni did not listen yet. It is now repeated then.

**Cost.** None measured.

**Tests.** `test_commits_continue_beside_a_member_with_a_full_disk` and a seeded test in
`tests/store/election_simulation/test_clean_restarts.py`; `tests/store/test_limit_updater.py`.
