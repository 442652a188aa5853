# One disk that was too damaged to start blocked the election after a power loss

**Found by** a model, reading 0.3.0.

**Symptom.** All three members restarted, one with a damaged `pg_control` or zeroed WAL. Nothing committed until an
operator emptied its directory.

**Cause.** That election needs all three. An empty member votes, but one with data must first report its position.

**Fix.** If PostgreSQL itself reports the damage (a short `pg_control` or its wrong checksum, no valid checkpoint record, or an
invalid page that ends the start) and both peers run as standbys, the member counts as empty. That is the one lost disk
that the election allows. Its files stay until there is a primary to copy.

Patroni no longer starts on a damaged `pg_control`. If it was the first to start, it wrote the damaged system ID to etcd,
and both peers' Patroni then exited again and again.

**Remaining.** Any other failure to start still blocks that election. It proves nothing about the disk, which can hold
commits that a peer's old disk lacks.

**Cost.** If a second disk is old at the same time, the store elects a primary that can lack commits, as it does beside
an empty disk.

**Test.** `test_member_that_cannot_start_blocks_no_election_after_a_power_loss` in `tests/store/test_member_disks.py`.
