# A restored replicated store was served without a recovery

**Found by** a model, testing 0.5.0.

**How it showed.** `plas restore` ran with a clock that was behind the last recovery.

**Cause.** The mark was the time of the restore, and counts only above the recovery version.

**Fix.** A backup records its map version, and the mark exceeds that.

**Cost.** Backups of earlier releases still depend on the clock.

**Test.** `tests/store/test_backup.py`.
