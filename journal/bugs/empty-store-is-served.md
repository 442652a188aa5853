# An empty or rolled-back store was served as current

**Found by** a model, testing 0.3.0.

**How it showed.** `plas up` printed `ready` on an empty store directory, and a restarted scheduler served a
reprovisioned PostgreSQL. Acknowledged calls got 404 and ran again.

**Cause.** Only the memory of a running scheduler knew how far the store had come.

**Fix.** Owners announce each shard's epoch and commit number, and gateways and engine hosts return them in their
pings, ahead of any resent request. A scheduler also keeps them in a position file. `RollbackDetector` treats
both like its own positions. One that predates its acquisition is checked at once, because new commits would soon
reach the lost number. An empty store of a resized fleet waits for the other cells, and the deciding cell stops if
another has a later map. Recording created stores in `identity.json` would have covered only empty local stores.

**Cost.** A flushed write of a small file per scheduler and second of activity. A store that was put back without
`plas restore` needs `--clear-rollback`. So does a store that is emptied on purpose, unless its position files go too.

The file was first optional, which left separately started schedulers unprotected. Its default is now in systemd's state
directory, or beside the configuration. In the user's home, it would have stopped the next fleet with the same addresses.

**Open.** If every node restarts and the position files are lost or rolled back with the store, the cell has the same
bytes as at an earlier, valid start, so no check inside it can differ. Other cells reveal only a later slot map. To reveal
more, they would have to store this cell's positions, and it would have to wait for them at every start, so one failed
cell would stall the others.

**Tests.** `test_lost_commits_stop_the_cell_until_it_is_cleared` and
`test_default_position_file_reveals_lost_commits_after_a_full_restart` in `tests/fault_simulation/test_stale_stores.py`, and
`tests/store/test_reported_positions.py`.
