# Calls that only some engines can take exceeded the progress bound

**Found by** a model, testing 0.5.0.

**Symptom.** Programs waited 2,270 s against a bound of 1,758 s with mixed context lengths, and 2,053 s against 1,145 s with an
adapter. A baseline policy retried an adapter's call on the wrong server without end.

**Cause.** Promotions were dispatched while any engine was free, which emptied the fair queue into one engine. Admission and the
bound counted all engines, and the baselines ignored variants.

**Fix.** All of them use one [definition](../eligibility.md). A promoted call waits for one of its own engines, and restricted
programs have a slot limit on theirs.

**Cost.** The published bound of a model whose engines differ is about 1,930 s instead of 1,159 s.

**Test.** `test_fan_outs_pass_a_program_once_beside_an_idle_engine`,
`test_backlog_of_one_engine_keeps_the_bound_and_rejects_no_other_program` and
`test_no_call_waits_beside_an_idle_engine_or_runs_on_a_wrong_one` (tests/policy/test_eligibility.py).
