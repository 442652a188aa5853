# A cell restored from before a shrink gave slots to the removed cell

**Found by** a model, while changing a test of restores.

**How it showed.** After `plas resize --cells 1`, the remaining cell's store was restored from before it. It did not
stop. `plas up` never became ready, and printed no cause.

**Cause.** The removed cell has no addresses, so no answer was required. The restored cell concluded that the whole fleet
had been restored, and published its map of two cells.

**Fix.** If the restored map has a cell that neither the configuration nor a later map has, the store is compared with
that later map. It then stops, because programs have moved into it.

**Cost.** None. The later map must come from a position file or a running node.

**Test.** `test_cell_stops_if_its_backup_predates_a_resize_into_it` in `tests/operations/test_copies.py`.
