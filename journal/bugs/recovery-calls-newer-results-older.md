# A recovery called the results that it discarded an older copy

Found by a model, testing the limits of 0.5.0.

**Symptom.** A recovery had missed an added cell, and another cell had since stored results in its slots. The next recovery returned
the slots, and said only that this cell "discards its older copy". An operator could accept that as the loss of duplicates.

**Cause.** The plan had one text for every claim that loses.

**Fix.** The plan names those results and the option `--lost-cell`, which keeps them instead of the missed cell's programs. It never counts them
as part of a restore's own loss.

That option at first did nothing while the other cells served, because a cell counted as lost only if the latest map gave it slots. The missed
cell's return then stopped them. A named cell that the last recovery did not know now counts as lost too.

**Keeping both.** The recovery now opens a move from the substitute to the missed cell, which keeps its own programs and imports the others.
The missed cell is released first: with concurrent releases, the repeat of an interrupted command cancelled the move, and discarded that cell's results.

**What remains.** A program that both cells have keeps only the missed cell's results. Both have acknowledged the same sequence numbers, so no
merge keeps P2. A slot that was moving in either cell's map is still discarded as a whole; that was not tried.

**Tests.** `test_results_in_the_slots_of_a_missed_cell_are_named_and_can_be_kept` and
`test_missed_cell_is_given_up_while_the_other_cells_serve` in tests/fault_simulation/test_recovery_witnesses.py, which also has
`test_return_of_a_missed_cell_keeps_the_programs_of_both_cells`.
