# `plas status` passed while a restarted node was absent

**Found by.** A model, testing 0.3.0.

**Symptom.** In the documented rolling restart, the command exited with 0 before the restarted
engine host had connected. The next host then stopped, and an idle fleet answered 429. A standby
scheduler or a gateway was not awaited either.

**Cause.** SIGTERM both removes and restarts a node, and the schedulers took it for a removal.

**Fix.** Each scheduler remembers the hosts, schedulers and gateways that have left, until they
return or 30 s after their end. `plas status --url` waits for those before it judges. Counting them
as missing was rejected, because every removal would then raise an alert.

**Cost.** After a removal, the command takes up to 30 s, and it exits with 1 if a host still drains
after 45 s. A node that needs over 30 s to start is still taken for removed.

**Test.** tests/operations/test_rolling_restart.py.
