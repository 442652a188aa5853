# `plas status` expected a gateway that had been replaced

**Found by** a model, reviewing 0.4.0 before its release.

**How it showed.** One gateway was listed under two addresses, and replaced with an overlap (`--reuse-port`).
`plas status` then failed on a healthy fleet, also after a restart of every node.

**Cause.** Two gateways were listed, two had run at once, and one remained. The death of one of two gateways gives
the same counts, and addresses cannot be compared, because a node can have another one than the listed one.

**Fix.** A gateway with `--reuse-port` sends a hash of its kernel's boot ID, its network namespace and its listening
addresses. Gateways with equal hashes count as one, so those of different machines never merge.

**Cost.** 17 bytes per ping.

**Open.** An unlisted gateway on another address still raises the peak. The operator must then list the other gateway
only once. Resetting the peak at a reload or restart would [hide a dead node](status-ignores-dead-standby.md), which is
worse than a false alarm.

**Test.** `test_overlapping_replacement_of_a_gateway_with_two_listed_addresses` in
`tests/fault_simulation/test_missing_nodes.py`, and the expected failure after it.
