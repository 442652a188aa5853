# An empty or rolled-back store was served as current

**Found by** a model, testing 0.3.0.

**How it showed.** `plas up` printed `ready` on an empty store directory, and a restarted scheduler served a
reprovisioned PostgreSQL. Acknowledged calls got 404 and ran again.

**Cause.** Only the memory of a running scheduler knew how far the store had come.

**Fix.** Owners announce each shard's epoch and commit number, and gateways and engine hosts return them in their
pings, ahead of any resent request. A scheduler also keeps them in `--position-file`. `RollbackDetector` treats
both like its own positions. One that predates its acquisition is checked at once, because new commits would soon
reach the lost number. An empty store of a resized fleet waits for the other cells, and the deciding cell stops if
another has a later map. Recording created stores in `identity.json` would have covered only empty local stores.

**Cost.** A flushed write of a small file per scheduler and second of activity. A store that was put back without
`plas restore` needs `--clear-rollback`. A rollback stays invisible if every node has restarted, no position file
has survived, and the slot map is the same.

**Tests.** `test_lost_commits_stop_the_cell_until_it_is_cleared` in `tests/fault_simulation/test_stale_stores.py`, and
`tests/store/test_reported_positions.py`.
