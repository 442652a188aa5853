# Undoing a restore from before a growth retires the added cell

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** Cell 0 was restored from before a growth and served. Then its original store was put back. After three stops,
each with a `--clear-rollback`, the fleet had one cell, and the programs of the intact cell 1 got 404.

**Cause.** The restore raises the version of its slot map above all others. The position files then offer that map to the
original stores, for which it looks like a later shrink.

**Fix.** A map records the versions that each restore has skipped, so a map with such a version is known not to precede it.
After a clear, if only position files or running nodes have the restore's map, the deciding cell raises the stores' map above it,
and the other cleared cells wait for that. A stop does not store such a map in the deciding cell, or in a cell that it omits.
Every first stop remains, so the original store still serves only after the operator's clear.

**Cost.** Two integers in the map for each restore. The restore's map still prevails if any store keeps it, or if the operator
forces a waiting cell with a second clear before the deciding cell has raised the map, and also clears its next stop first.
The added cell then stops, and its clear loses its programs. In the simulation, the second clear alone lost nothing, nor did
forcing the added cell.

**Test.** tests/fault_simulation/test_undone_restore.py.
Both remaining cases are expected failures there.
