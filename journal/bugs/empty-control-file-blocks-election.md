# An empty `pg_control` blocked the election after a power loss

**Found by** a model, reviewing the fix for [a member that cannot start](unstartable-member-blocks-election.md).

**Symptom.** All three members restarted, one with a `pg_control` of length 0. Nothing committed.

**Cause.** Only a wrong checksum counted as damage. `pg_controldata` rejects a short file before it computes one.

**Fix.** A short read counts as damage too. Other read errors do not, since they prove nothing about the file.

**Cost.** That of the earlier fix: the member counts as the one lost disk that the election allows.

**Test.** `test_member_that_cannot_start_blocks_no_election_after_a_power_loss` in `tests/store/test_member_disks.py`.
