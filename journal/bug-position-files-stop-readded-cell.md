# Position files stop a cell that is added again after a restore

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** After a return to before a growth, a second growth stopped the added cell with "the store has lost
acknowledged commit".

**Cause.** The schedulers of the cell that was given up have left their position files, which look like evidence of a
lost store.

**Fix.** An added cell with an empty store defers the stop until a serving cell has answered. If that cell's map is not
older than the file's and gives the cell no slot, the fleet needs nothing from the former store. The scheduler then
records a restore, which makes the earlier positions obsolete, also those of running gateways. The wait is safe: a resize
assigns no slot before the cell serves.

**Cost.** An added cell that has really lost its store stops up to 10 s later while no other cell answers. It still needs
one `--clear-rollback` if no other cell serves in that time, or if a scheduler without a file has used the new store first.

**Test.** `test_cell_that_a_restore_gave_up_is_added_again` and `test_added_cell_that_has_lost_its_store_stops` in
`tests/fault_simulation/test_restored_shards.py`.
The case without a serving cell, in `tests/fault_simulation/test_repeated_clears.py`, is expected to fail.
