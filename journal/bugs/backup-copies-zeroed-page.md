# A backup succeeded without the rows of a zeroed page

**Found by** a model, testing 0.5.0.

**How it showed.** The restored fleet never started, or results got `data_lost`, although both standbys had the rows.

**Cause.** A scan takes a page of zeros for an empty one, and nothing checked the copy.

**Fix.** The backup counts the commits and stored keys that the copy lacks, and fails unless the standbys lack as many.

**Cost.** One pass over the copy's keys.

**Test.** `tests/store/test_member_backup.py`.
