# `plas check` passed any wait after a rejection

**Found by** a model, testing 0.3.0.

**Symptom.** A call that waited 2,000 s for its first token passed if its program had got one 429.

**Cause.** The checker kept only a call's first submission, and knew no time of admission after a failure. The same time
also let the period of rejection excuse a rerun.

**Fix.** It keeps all submissions. A wait starts with the first one after the last rejection.

**Cost.** None.

**Test.** `test_wait_starts_with_the_submission_after_a_rejection` and `test_time_before_the_admission_excuses_no_rerun`
(tests/bench/test_checker_gaps.py).
