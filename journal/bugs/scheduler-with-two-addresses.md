# A scheduler with two addresses kept all shards from healthy peers

Found by a model, testing 0.3.0 with `localhost` in the file and `127.0.0.1` advertised.

**Cause.** Nodes connect to both addresses. The scheduler counted connections, so it reported four times the pairs of gateway and
engine host, and its peers looked partitioned.

**Fix.** A ping carries a random ID of its node, and the scheduler counts those.

**Test.** `test_node_that_connects_under_two_addresses_counts_once` in tests/scheduler/test_peers_and_clocks.py.
