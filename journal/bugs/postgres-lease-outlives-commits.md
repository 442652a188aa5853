# A scheduler kept its shards while its commits could not reach PostgreSQL

Found by a model, repeating a fault of the SQLite link on PostgreSQL. 0.3.0 behaves alike.

**Symptom.** When one scheduler's packets above 1,400 bytes were dropped, its shards stalled for all 40 s of the fault.

**Cause.** Its small heartbeats use another pooled connection, and renew the lease whatever happens to the commits.

**Fix.** Every scheduler has the store echo 16 KiB once a second. The time of that probe, or the age of an unanswered one, enters
the round trip that it reports, so the rule for slow links moves its shards. An idle scheduler sends the same probe, so it takes
nothing back during the fault, and links that are all slow move nothing. Timing the commits would have neither property.

On real processes, calls waited at most 3.1 s with the replicated store and 2.5 s with SQLite (one run each).

TCP's backoff can delay a stalled commit long after the repair. An acquisition therefore cancels the commits of lost shards.

**Cost.** One more connection and 16 KiB/s in each direction per scheduler. On simulated links of 20 KB/s, an upload takes 30% longer.

**Remaining.** The loss of only one connection is noticed by its operation's timeout. Near the limit of about 40 KB/s, a scheduler
can seem slow only while it has load, and so lose a shard repeatedly.

**Test.** tests/faults/test_mtu_mismatch.py and tests/fault_simulation/test_store_bandwidth.py. They replace two expected failures,
which required the store clients to fail or delay heartbeats.
