# Behind a firewall that rejects, a call ran beside its retry

**Found by:** a model, testing 0.3.0 and the leases of deposed owners.

**Symptom:** With an nftables rule `reject`, calls generated tokens on two engines for up to 1.6 s.

**Cause:** A scheduler took a reset for the exit of a host, and a refused connection for the exit of
an owner. It then retried calls before the last lease had ended.

**Fix:** Only the orderly end of a stream shortens a host's timeout. The kernel resets the connection
of a killed process that has unread data, so a host also keeps an idle connection, which always ends
in order. A refused probe still moves the shards, but the timeout of a host that has not attached
now starts at the end of the former owner's lease.

**Cost:** One more connection per host and scheduler. If a scheduler and a host are killed together,
that host's calls are retried after 7 s instead of 5 s. A proxy that closes only the scheduler's side
of a connection in order still looks like an exit.

**Test:** `tests/scheduler/test_overlaps.py`, `tests/fault_simulation/test_host_disconnects.py`.
