# `plas check` reported a running call as a broken promise

**Found by** a model, testing the fix in check-stopped-replay.md.

**Symptom.** After `replay --stop-s`, an unstreamed chat call that had run for longer than `progress_bound_s` was a
violation of P4, unless `check` had `--ledger` or `--url`.

**Cause.** Such a call leaves the same history as one that the cluster has dropped.

**Fix.** The history alone cannot decide, so neither a pass nor P4 is right. The checker reports `evidence`, and names
the two options that decide.

**Cost.** The exit code is still 1.

**Test.** `test_long_unstreamed_call_without_a_ledger_needs_a_reread` (tests/bench/test_checker_gaps.py).
