# A takeover restarted the retention of idle programs

**Found by:** a model, while fixing the expiry of idle programs.

**Symptom:** An idle program outlived `retention_s`, for as long as takeovers kept coming.

**Cause:** The log did not hold a program's last activity, so a new owner used the time of its takeover.

**Fix:** The log holds that time, and that of the last stalled commit. A new owner continues from the
idle time at its predecessor's last commit. The outage does not count, because no client could read a
result during it. Records of earlier releases lack both fields, and restart once.

**Cost:** 9 bytes per log entry, and an entry per idle program at a takeover. A takeover still delays a
deletion by its outage, and by up to 5 s since the last commit.

**Test:** `test_retention_continues_after_takeovers_without_their_outages` in
`tests/scheduler/test_retention.py`.
