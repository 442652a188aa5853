# `plas status` printed admission's target as the progress bound

**Found by.** A model, reading 0.3.0.

**Symptom.** The line `progress bound` showed a value below the bound that the fleet guarantees.

**Cause.** It printed `progress_bound_s`, which is only the target of admission.

**Fix.** It prints `worst_case_bound_s`, rounded up.

**Cost.** None.

**Test.** `test_status_prints_the_proved_bound` in tests/operations/test_rolling_restart.py.
