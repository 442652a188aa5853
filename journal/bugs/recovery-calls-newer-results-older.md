# A recovery called the results that it discarded an older copy

Found by a model, testing the limits of 0.5.0.

**Symptom.** A recovery had missed an added cell, and another cell had since stored results in its slots. The next recovery returned
the slots, and said only that this cell "discards its older copy". An operator could accept that as the loss of duplicates.

**Cause.** The plan had one text for every claim that loses.

**Fix.** The plan names those results and the option `--lost-cell`, which keeps them instead of the missed cell's programs. It never counts them
as part of a restore's own loss.

That option at first did nothing while the other cells served, because a cell counted as lost only if the latest map gave it slots. The missed
cell's return then stopped them. A named cell that the last recovery did not know now counts as lost too.

**Open.** No recovery keeps both. The two cells can have different programs with one ID, and merging them was not tried.

**Tests.** `test_results_in_the_slots_of_a_missed_cell_are_named_and_can_be_kept` and
`test_missed_cell_is_given_up_while_the_other_cells_serve` in tests/fault_simulation/test_recovery_witnesses.py, and the
expected failure in tests/known_issues/test_recoveries.py.
