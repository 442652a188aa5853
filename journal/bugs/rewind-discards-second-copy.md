# A rewind destroyed the second copy of commits

**Found by** a model, testing 0.3.0.

**Symptom.** The third member lagged, and the new primary lost its disk while the old one was being rewound.
Acknowledged commits were lost, although only one disk had failed.

**Cause.** A rewind, like the deletion before a base backup, leaves no usable data until it is complete.

**Fix.** Unless the primary and the third member both hold its commits (`is_data_redundant`), a member first keeps its
data in `member/fallback`. It deletes that copy when the new data first accepts a connection, and restores it if the
primary is lost before then. Delaying the rewind instead would have stopped commits for as long as the third member lags.

**Cost.** In that case the disk needs room for the database twice, and a rewind first waits for a local copy. Without the
room, the member waits for the third one.

**Test.** `test_loss_of_the_source_of_a_rewind_loses_no_commit` in `tests/store/test_member_disks.py`. The election's
simulation now also loses disks while a member copies.
