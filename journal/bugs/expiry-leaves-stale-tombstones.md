# Retention left tombstones that replaced live programs at a shrink

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** A cell was restored from before a growth when its rows were older than `retention_s`. After the next
shrink, 23 of 11,846 programs of the intact cell gave 410, with results that were acknowledged after the restore.

**Cause.** The expiry ignored a row's slot. A read in flight returned a stale copy that was being purged, and the
tombstone followed the purge. An owner scanned for stale copies only once, and an import takes any row for its own work.

**Fix.** The expiry drops a stale copy without a tombstone. Each resize also repeats the scan, so no stale row survives
until an import, whatever wrote it.

**Cost.** Every resize reads each shard's program keys, not only an owner's first one.

**Test.** `tests/scheduler/test_stale_programs.py`.
