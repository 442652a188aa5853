# Idle programs kept the log from shrinking

**Found by** two models, testing 0.5.0 and its fixes.

**Symptom.** Beside 3,000 idle programs with 80 MB of histories, deleted text stayed in backups for 8 minutes, and large prompts
grew the store by 3.25 GiB.

**Cause.** A compaction earned 256 KiB/s and half of the entries' bytes, but nothing for prompts or for a waiting purge. A takeover
restarted it.

**Fix.** A compaction for which a purge waits ends in 15 s. Once the log has grown by 128 MiB since one began, each further byte
pays for a byte of snapshots. A new owner skips the snapshots that the former one has logged. The text was then gone from the
first backup, after 150 s, and the store grew by 1.18 GiB.

**Cost.** A shard with a deletion each minute logs all its live programs once or twice a minute.

**Test.** `tests/scheduler/test_log.py`.
