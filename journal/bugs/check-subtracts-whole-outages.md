# `plas check` subtracted whole outages from each wait

**Found by** a model, reviewing 0.3.0.

**Symptom.** Outages cover over half of most fault runs, so a wait of twice the bound could pass.

**Cause.** Every fault counted from its start to the recovery, even the loss of a standby, which stops nothing.

**Fix.** If probes ran, an outage counts only while one of them was stalled. An outage that costs engines still counts
whole, because the probes can be on other engines. Two other relaxations stay, because they equal the promises: P5
bounds the wait of a program, not of each call (`plas chaos` and `--progress-target` check both), and Rerun allows
another attempt after a wait of `promotion_threshold_s`.

**Cost.** None.

**Test.** `test_outage_excuses_only_the_stall_that_probes_have_measured` (tests/bench/test_checker_gaps.py).
