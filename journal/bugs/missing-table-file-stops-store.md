# A primary that lacked a table's file was not replaced

**Found by** a second model, testing the fix for damaged pages. 0.3.0 has the bug too.

**Symptom.** With the file of `programs` missing on the primary, no read or call completed, beside two intact standbys.

**Cause.** Schedulers reported only the SQLSTATEs XX001 and XX002 as damage, and retried errors of class 58 forever.

**Fix.** Schedulers of the replicated store also report 58P01 (a missing file) and 58030 (an I/O error). No test injects
the latter.

**Cost.** One transient I/O error causes a failover and a copy of the database.

**Test.** `test_primary_with_a_damaged_page_gives_way_to_a_standby[missing file]` in `tests/store/test_member_disks.py`.
