# Position files stop a cell that is added again after a restore

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** After a return to before a growth, a second growth stopped the added cell with "the store has lost
acknowledged commit".

**Cause.** The schedulers of the cell that was given up have left their position files, which look like evidence of a
lost store.

**Fix.** Open. Only another cell's map tells this case from a lost store. Deferring the stop until that map arrives
was [unsafe](deferred-stop-serves-empty-store.md), and is undone.

**Cost.** One `--clear-rollback`, which loses nothing.

**Test.** `test_cell_that_a_restore_gave_up_is_added_again` in `tests/fault_simulation/test_restored_shards.py`.
Its cases without a clear are expected failures.
