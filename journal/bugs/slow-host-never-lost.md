# Calls on a host with a round trip of 4 s were never retried

Found by a model, testing 0.3.0.

**Cause.** Each lease had ended when it arrived, so the engines stayed suspended. Their heartbeats kept the host alive.

**Fix.** A scheduler passes no frame of a host to its shards while eight pings in a row have taken over 3.25 s. The host is then
lost like a silent one, and attaches again when its link recovers.

**Test.** `test_host_is_ignored_while_each_lease_ends_before_it_arrives` in tests/scheduler/test_peers_and_clocks.py.
