# `plas check` passed a repeated short attempt

**Found by** a model, testing 0.3.0.

**Symptom.** A ledger with the same attempt twice on one engine had no violation.

**Cause.** The check looked for totals that fell. An attempt with one ledger line repeats equal totals.

**Fix.** A host writes a line only when the service has grown, so equal totals are a rerun too.

**Cost.** None.

**Test.** `test_attempt_that_runs_again_after_its_result_is_a_rerun` (tests/bench/test_checker_gaps.py).
