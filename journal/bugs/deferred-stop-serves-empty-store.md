# A deferred stop let another scheduler serve an empty store

**Found by** a model, reviewing 0.4.0 before its release.

**How it showed.** The cell of a second model restarted without its store and without one scheduler's position file.
Although the other scheduler ran with its file, acknowledged calls got 404, and resubmissions returned other results.

**Cause.** To spare the operator a clear, a scheduler that had noticed the loss waited up to 10 s for another cell's map
before it recorded the stop. Its peers knew nothing of the loss in that time, and acquired the shards.

**Fix.** The deferral is removed: the first heartbeat that shows a loss records the stop. A narrower condition would
still be unsafe, because a peer can get a map that the waiting scheduler lacks, or the latter can crash during its wait.

**Cost.** A [re-added cell](position-files-stop-readded-cell.md) needs a clear again, and an
[outdated store](outdated-store-stops-twice.md) can need two.

**Test.** The tests that call `expect_immediate_stop` in `tests/fault_simulation/test_restored_shards.py`.
