# A program that returned to its shard lost its results

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** After a growth and a shrink with retrying clients, 2 to 5 of 120 acknowledged results got 410, on
both stores. The program's next write made that permanent.

**Cause.** The source shard of a resize read the program's row for a retry, and cached it after the purge had cleared
the cache. The check for a change since the read ignored the writes of a resize. When the slot returned, the cached copy
hid the imported row, and named results that the purge had dropped.

**Fix.** That check counts purges and imports, so the row is read again. Retention uses the same check.

**Cost.** One more read in that race.

**Test.** `tests/scheduler/test_returning_programs.py`.
