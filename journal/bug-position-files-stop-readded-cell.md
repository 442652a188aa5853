# Position files stop a cell that is added again after a restore

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** After a return to before a growth, a second growth stopped the added cell with "the store has lost
acknowledged commit".

**Cause.** The schedulers of the cell that was given up have left their position files, which look like evidence of a
lost store.

**Fix.** Open, and not attempted. The files could be ignored if the fleet's later map lacks the cell, but they are
checked before any other cell answers, and a resize can add the cell to the map by then. Deferring the check risks
serving a store that really was lost.

**Cost.** The operator deletes that cell's position files with its store.

**Test.** The expected failure `test_cell_that_a_restore_gave_up_is_added_again` in
`tests/fault_simulation/test_restored_shards.py`.
