# A recovery called the results that it discarded an older copy

Found by a model, testing the limits of 0.5.0.

**Symptom.** A recovery had missed an added cell, and another cell had since stored results in its slots. The next recovery returned
the slots, and said only that this cell "discards its older copy". An operator could accept that as the loss of duplicates.

**Cause.** The plan had one text for every claim that loses.

**Fix.** The plan names those results and the option `--lost-cell`, which keeps them instead of the missed cell's programs. It never counts them
as part of a restore's own loss.

**Open.** No recovery keeps both. The two cells can have different programs with one ID, and merging them was not tried.

**Tests.** `test_results_in_the_slots_of_a_missed_cell_are_named_and_can_be_kept` in tests/fault_simulation/test_recovery_witnesses.py, and the
expected failure in tests/known_issues/test_recoveries.py.
