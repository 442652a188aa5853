# A standby's own partition shortened the wait for a silent host

**Found by** a model, reviewing the [timeout of 24 s](../stream-failures.md#a-timeout-of-24-s) before its release.

**Symptom.** The standby schedulers were cut off for 20 s. In the last second, a host was cut off for 15 s, and 3 s later the owner was killed.
The new owner ended 28 streams of that host, which would have returned in time.

**Cause.** A new owner counts a host's silence from the last ping that it has received, and so included its own partition.

**Fix.** When a host returns after over 4 s, a scheduler resets the silences that began within 1 s of that host's.

**Cost.** If two hosts fall silent together, one returns, and a takeover follows, the other's streams end later by the length of that silence.
A standby to which no host returns cannot tell the cases apart, and still counts from the last ping.

**Test.** `test_partition_of_a_standby_does_not_count_as_the_silence_of_a_host` (tests/balancing/test_zone_loss.py).
