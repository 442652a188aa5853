# `retention_s = inf` crashed every scheduler

**Found by.** A model, testing 0.3.0.

**Symptom.** The file was accepted, and each scheduler exited with OverflowError soon after it had
acquired a shard.

**Cause.** The type of positive numbers in the configuration had no upper limit, and the expiry
converts a time to an integer.

**Fix.** That type ends at 1e15, so the file is rejected with an error that names the key.

**Cost.** A file that has `inf` for another key must state a large number instead.

**Test.** `test_unbounded_number_is_rejected` in tests/operations/test_restart_and_stop.py.
