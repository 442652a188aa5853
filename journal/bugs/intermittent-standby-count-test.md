# Two tests of the store's members failed after a stall

**Found by** a model, testing 0.5.0.

**Symptom.** `test_status_reports_the_disk_and_a_lost_standby` and `test_restart_applies_a_lower_max_connections` failed
together, in 2 of 12 runs in which all processes were repeatedly paused for 1 to 5 s.

**Cause.** The first test was wrong. It read the primary's summary once, as soon as the standbys reported that they follow, but the
summary counts only standbys with a recent status. The failure leaked a connection, whose `ResourceWarning` failed the second test.

**Fix.** The test waits for both counts to reach 2, and then 1, and always closes its client.

**Cost.** None.
