# A restore from before a retirement and a change of the shard count lost results

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** Cell 0 was restored from before both the retirement of cell 1 and a change of its own shard count. It
stopped at the advised `--clear-rollback`, and the second one lost 12 of its own 34 results.

**Cause.** `has_missed_resize` ignored the slots of a cell that the clear gives up, but `revert_shards` did not, so no
return to the backup's shards was planned.

**Fix.** `revert_shards` gives those slots to shards that the backup has.

**Cost.** The shards can have unequal shares of the slots until the next resize.

**Test.** `test_restore_from_before_a_retirement_and_a_change_of_the_shard_count` in
`tests/fault_simulation/test_restored_shards.py`.

Its case from one shard to two once timed out and was removed. The fault was the test's: it gave two shards one engine,
so the resize rightly waited for another. It also expected one shard afterwards, although the added shard has only the
retired cell's slots and needs no revert. This test and two others took the expected results from the table `programs`,
which has no live program, and so compared none. They now select them by the slot map.
