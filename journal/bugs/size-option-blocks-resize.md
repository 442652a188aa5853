# An option that stated an earlier resize blocked the next one

**Found by.** A model, testing 0.3.0 as an operator.

**Symptom.** After a resize to 2 shards and a restart with `--shards 2`, a resize to 3 was rejected
with a false message. `--cells` and `--store` did the same.

**Cause.** Each change compared the start's options with the initial and the current size only.

**Fix.** The identity records the last accepted value of each option, which stays valid for later
changes and restarts.

**Cost.** None.

**Test.** `test_option_that_states_an_earlier_resize_blocks_no_later_one` in
tests/operations/test_restart_and_stop.py.
