# With one member down, a crash of the primary's PostgreSQL stopped commits

**Found by** a model, reviewing the fix that makes a crashed primary rejoin through an election. 0.3.0 resumed at once.

**Symptom.** One member was down, and a backend of the primary was killed. The two others stayed standbys until it returned.

**Cause.** A crash can shorten the WAL, and the lost member could have acknowledged commits that the standby lacked.

**Fix.** The primary removes a member from `synchronous_standby_names` once its status and its replication connection are
both gone. Its supervisor then notes, in memory, the position beyond which only the other standby can acknowledge. After
a crash, the member counts as intact beside that standby, if the standby has caught up and one of the two has reached the
position. Every acknowledged commit is then on one of them, whatever the crash did to the disk. The note ends before
another name is added, and with the [next restart after a run that replicated](second-crash-beside-lost-member.md).
A primary with a damaged page gives way by the same rule.

**Remaining.** Until the removal, which takes 2 s after an exit and 15 s after a power loss, nothing proves that the lost
member has no further commit. A crash in that time still waits for all three.

**Cost.** A removed standby acknowledges commits again only once its status reaches the primary.

**Test.** `tests/store/election_simulation/test_sole_standby.py`, where a vote without the proof loses commits in 10 of 300
seeds, and `test_commits_continue_after_a_backend_crash_while_a_member_is_down` in `tests/store/test_member_disks.py`.
