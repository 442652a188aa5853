# An upgrade stopped an intact cell that lacked an open resize

**Found by** a model, reviewing 0.4.0 before its release.

**How it showed.** A resize of 0.3.0 began to move slots while one cell's store was paused. After a power loss and
the upgrade, that cell stopped as "older than a resize", although its store had lost nothing.

**Cause.** `has_missed_resize` assumed that every shard stores a resize before its target is planned. Only the
coordinator of 0.4.0 ensures that.

**Fix.** The coordinator sets `Resize.is_stored_by_all_shards` with the target. Without it, an open resize counts
only against a store that is known to be restored or empty. Earlier resizes count as before.

**Cost.** As in 0.3.0, an open resize of 0.3.0 does not reveal a store that was put back without `plas restore`.

**Tests.** `test_intact_store_can_lack_an_open_resize_of_an_earlier_release` in `tests/scheduler/test_slot_maps.py`, and
`test_unmarked_store_from_before_an_open_resize_stops` in `tests/fault_simulation/test_stale_stores.py`.
