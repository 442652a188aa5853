# One damaged program stopped its shard's retention

Found by a model, reading the code for `data_lost`.

**Symptom.** Once a program with a damaged state was the oldest of its shard, no stored program of that shard expired.

**Cause.** `ReadExpired` returns the oldest programs with their states, and failed as a whole.

**Fix.** After that failure, the same transaction reads the programs one by one, and skips the damaged ones. The client uses that
list only once it has confirmed the loss, so damage that a standby can replace still starts a repair.

**Open.** The damaged program itself never expires, because only its state names its results.

**Cost.** Each expiry of such a shard reads its damaged programs again.

**Test.** `test_lost_programs_do_not_hide_other_expired_programs` in tests/store/test_postgres_external_losses.py.
