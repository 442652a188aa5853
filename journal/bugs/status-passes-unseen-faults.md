# `plas status` passed fleets that it had not seen to be healthy

**Found by** a model, testing 0.5.0: the first two rows. The others come from a search for the same mistake.

**Cause.** The command took the absence of a report for health, and running nodes reported nothing about themselves.

| It exited with 0 | Fix |
|---|---|
| With a tenant's key, for which the gateway empties the lists of nodes | That is a problem. A data directory's operator key precedes `PLAS_API_KEY` |
| Beside a scheduler whose certificate names another address | It does not start. Each ping also lists the schedulers that its node hears, which covers a wrong authority, `--advertise` or firewall |
| While a node, a store or `plas up` had rejected its files, or a certificate had expired | `ConfigStatus` in pings, announcements and the store's status. Nodes relay a standby's, since schedulers do not hear each other |
| While a scheduler ignored its file's models, `shard_count` or shorter `retention_s` | It compares its file with the slot map |
| 30 s after an unlisted node's crash | A gateway announces its drain, and a scheduler removes its row, so any other end is a crash |
| With two hosts of one name, which hide each other's loss | The owner compares their incarnations |
| With a member of the former release after a finalization | Members report their version |

A change that needs a restart is printed as `Pending`, and does not fail. Otherwise, the rolling restart that applies it would wait
for itself. Failing only until the first node has restarted was rejected, because a loop that checks before each stop would never begin.

**Cost.** Each ping has the addresses of its cell's schedulers. With a node's problem, the command waits up to 4 s for it to pass.

**Open.** Crashes of unlisted nodes are only in the schedulers' memory. An unlisted node that gets SIGTERM and never returns is
indistinguishable from a removed one. One that is removed while it reaches no scheduler or store counts as crashed until a reload.

**Tests.** `tests/fault_simulation/test_node_problems.py` and `test_missing_nodes.py`, `tests/operations/test_status_gate.py`.
