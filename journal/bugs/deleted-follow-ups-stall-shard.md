# A result with 1,000 deleted follow-ups stalled each owner of its shard

Found by a model, testing 0.5.0.

**Symptom.** In a program of 10,000 calls, that result caused four takeovers, and no other program was served for 56 s.

**Cause.** Each deleted call that became final scanned the whole history, in one event of 31 s.

**Fix.** The calls that end in one commit share one scan. It runs before that commit, or before the program goes idle or moves.

**Cost.** None. The event takes 36 to 101 ms. Each program with such a call still needs its own scan in that event.

**Tests.** `test_results_with_deleted_follow_ups_scan_the_history_once`.
