# Short programs kept a long program's call from its promotion

**Found by** a model, testing the changes for 0.6.0.

**Symptom.** With commits of 0.6 s and a steady flow of one-call programs, a one-token call of a longer program waited beyond
`worst_case_bound_s`, until the load ended.

**Cause.** A round passes at most 256 held calls to the policy, those with the least service first. While more than that arrived per round,
the others were never reached, and only the policy promotes.

**Fix.** Held calls that have waited for `promotion_threshold_s` go first, in the order of their age.

**Cost.** A second heap entry per held call, which was not measured.

**Test.** `test_overdue_call_passes_the_held_calls_of_shorter_programs` (tests/scheduler/test_dispatch_budgets.py).
