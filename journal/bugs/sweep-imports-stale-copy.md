# A resize replaced an intact cell's programs by a backup's stale copies

**Found by** a model, testing 0.5.0.

**How it showed.** A cell was restored while a resize moved programs out of it and out of an intact cell. All 89 later results
of the intact cell then got 404.

**Cause.** The sweep moved every program that a shard did not own, also the stale copies that it had not purged yet. The target
kept the first copy, and the true source's was deleted.

**Fix.** The coordinator, and a gateway that continues a stalled resize, move a program only from its slot's source.

**Cost.** None.

**Test.** `tests/fault_simulation/test_earlier_sources.py`.
