# A backup of a deposed primary succeeded

**Found by** a model, testing 0.3.0.

**Symptom.** `plas store --backup-to` on a cut-off former primary exited with 0. The copy lacked results
that were acknowledged before it began, and held programs that had been deleted.

**Cause.** The backup took any host that called itself a primary, separately for each of its connections.

**Fix.** The backup first commits on the primary with the highest timeline, and then copies that host only.
No standby acknowledges a commit for a deposed primary, so the commit proves that the host is current.

**Cost.** A backup fails after 30 s to 40 s while the store cannot commit.

**Test.** `test_primary_that_cannot_commit_is_not_copied` in `tests/store/test_member_backup.py`.
