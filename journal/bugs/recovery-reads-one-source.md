# A recovery lost programs of a backup from an earlier resize

**Found by** a model, testing 0.5.0.

**How it showed.** A cell was backed up during one resize, and restored during the next. 50 of 200 results from before the
backup got 404.

**Cause.** The backup had a slot in two shards, and the open move could name only one as its source.

**Fix.** A move can have [several sources](../earlier-sources.md).

**Cost.** One more lookup for each further source, until that resize ends. The fix needs fleet version 6.

**Tests.** `tests/fault_simulation/test_earlier_sources.py`, `tests/admin/test_claims.py`.
