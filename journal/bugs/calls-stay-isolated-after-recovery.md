# Calls ran one at a time after their servers had recovered

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Calls that had shared twelve server crashes ran serially to their ends, and were never promoted.

**Cause.** A call fails at its 16th loss. Releasing these calls could also release the one that caused the crashes, which
would then fail them all.

**Fix.** From the twelfth loss on, a call's isolation ends `promotion_threshold_s` after its latest loss. A further loss
counts only if no isolation ended while the call ran. Any other one doubles its next isolation, so the cause still runs
alone in the end, and fails.

**Cost.** Such a call can wait for the threshold after each crash, and longer after shared ones. A call that crashes
servers can do so a few more times.

**Tests.** `test_calls_with_many_losses_start_at_the_promotion_threshold` and
`test_long_calls_outlast_any_number_of_shared_crashes` (tests/scheduler/test_retry_limits.py).
