# A restored cell that had missed a resize did not stop

**Found by** a model, testing 0.3.0.

**How it showed.** 14 of 30 calls ran again if the resize was still open, if one reply of the store was lost, or
if the stored map predated the cell's model.

**Cause.** `has_missed_resize` ignored an open resize and the slots of a later model. The later map was stored
before the stop, so a retry no longer saw a difference.

**Fix.** The coordinator makes every shard store the resize before it plans the target, so a planned resize that a
store lacks proves a rollback. `SlotMap.resized_slot_count` says which models' slots a resize has covered.
`set_stop_reason` stores the stop and the map in one transaction. Storing only the stop would repeat it after
each `--clear-rollback`.

**Cost.** One more round over the shards per resize. A map whose last resize ended before 0.4.0 lacks the new
field, so the slots of a later model are compared only after the next resize.

**Tests.** `test_cell_from_before_a_resize_into_it_stops` in `tests/fault_simulation/test_stale_stores.py`,
`tests/scheduler/test_slot_maps.py`, and `test_stop_stores_its_slot_map_and_clearing_it_counts_as_a_restore`.
