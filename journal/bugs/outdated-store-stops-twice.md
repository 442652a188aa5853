# A store from before a resize needed `--clear-rollback` twice

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** A copy from before a shrink was put back without `plas restore`. The cell stopped for its lost commits,
and after the clear, again for the missed resize.

**Cause.** The first heartbeat compared the position file with the store, before any other cell had sent its map.

**Fix.** Open. A starting scheduler once waited up to 1 s for another cell's map, and then stopped for the larger loss.
That was [unsafe](deferred-stop-serves-empty-store.md), and is undone. The position file's own map is not enough:
every cell can have been put back, and storing that map would drop their programs. A clear of the first stop must not
cover the second, which also loses programs that are older than the copy, and which a restore of all cells avoids.

**Cost.** A second `--clear-rollback`.

**Test.** `test_unmarked_store_from_before_a_shrink_is_cleared` in `tests/fault_simulation/test_restored_shards.py`.
Its case with one clear is an expected failure.
