# `plas up` ignored cells that its external PostgreSQL had

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** A complete dump from before a shrink was restored, and 24 of its 40 results got 404. With a new data
directory, a database whose fleet had grown or rolled out a model never became ready.

**Cause.** Only `identity.json` listed the cells, and it is neither restored nor kept with the database.

**Fix.** A new data directory takes its cells and their models from the latest stored slot map. With `--clear-rollback`,
`plas up` also starts each cell of that map that has a schema, even if it was retired since.

**Cost.** Those two kinds of start first read every cell's `layout`. If the database is unreachable at a directory's first
start, it needs `--clear-rollback` to find the added cells. A returning cell gets one simulated engine per shard.

**Test.** `tests/operations/test_external_cells.py`.
