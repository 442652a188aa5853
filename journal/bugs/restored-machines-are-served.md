# A cell whose machines were restored from snapshots was served as current

**Found by** a model, reviewing the limits of 0.5.0.

**Symptom.** After a restart of every node, acknowledged calls of that cell got 404, although the other cells were intact.

**Cause.** Only running nodes and the cell's own position files knew its commits. Other cells knew only its slot maps.

**Fix.** Each scheduler keeps a link to the next cell, writes the positions that it hears there to its own position file, and
reports them in its pings, also after a restart. A starting scheduler waits up to 1 s for such a ping, and an acquisition checks the
reported positions. `plas recover` reads them too. Putting positions in the slot map would have made every cell store a new map each few seconds.

**Cost.** One connection and one ping every 2 s for each pair of schedulers in neighbouring cells. A scheduler of a fleet with several
cells starts up to 0.5 s later, and 1 s later while the previous cell is out.

**What remains.** The witness lags by up to 3 s. If it starts later than the restored cell, that serves until then, because
waiting for it would make one cell's outage block another's restart. Only the previous cell is a witness, so of several neighbouring restored cells only the first stops, and `plas recover --accept-loss` does not notice the others while they serve.

**Tests.** tests/fault_simulation/test_cell_witness.py.
