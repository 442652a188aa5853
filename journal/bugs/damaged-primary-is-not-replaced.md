# A primary with a damaged page was not replaced

**Found by** a model, testing 0.3.0.

**Symptom.** One inverted bit on the primary ended every scheduler that read the page, although both standbys were intact.

**Cause.** Schedulers took damaged data for a permanent error, and the members knew nothing of it.

**Fix.** The supervisor reads PostgreSQL's checksum failures. A scheduler of the replicated store reports any error of
damaged data through a session's `application_name`, and retries. Once both standbys have caught up, the primary stops,
so that it cannot win the election, and copies its successor.

**Regression,** found by a second model. The first fix deleted the data at once. A standby counts as caught up even
after it has fallen behind, so one lost disk then lost acknowledged commits. The member now keeps its data until a
successor holds the leader key, and as a fallback copy during the copy if the third member lacks commits. If no standby
takes over within 30 s, it restarts with the damaged data. The tests are
`test_damaged_primary_keeps_the_commits_that_a_standby_lacks` and `election_simulation/test_damaged_primary.py`.

**Cost.** One failover and one copy of the database. Damage that all three members share repeats both at each read.

**Test.** `test_primary_with_a_damaged_page_gives_way_to_a_standby` in `tests/store/test_member_disks.py`.
