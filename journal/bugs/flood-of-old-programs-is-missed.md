# A flood through programs that were admitted earlier was not detected

**Found by** a model, testing 0.5.0.

**Symptom.** A tenant that made large calls in 2,500 programs, six minutes after their first tiny calls, slowed another tenant's
programs many times.

**Cause.** A flood needed 8 new programs in about the last minute.

**Fix.** It needs 8 programs that have made a young call in that time.

**Cost.** None measured.

**Test.** `test_flood_through_programs_that_were_admitted_long_ago_is_detected` (tests/policy/test_shares.py).
