# `plas check` failed a stopped replay

**Found by** a model, testing 0.3.0.

**Symptom.** After `replay --stop-s` on a healthy cluster, each open call was a violation of P4.

**Cause.** The history did not tell a call that the client had left from one that was never answered.

**Fix.** `replay` writes an `Abandoned` line for such a call. It needs no result unless a later read fails to get one.
Its wait until that line still counts for P5, so a dropped call is not excused for longer than the bound.
A model that tested this fix saw such a call pass without ledgers, and after a reread's 404. Beyond `progress_bound_s`,
a call without any sign of admission therefore still violates P4.

**Cost.** Histories have a new kind of line, which the checker of 0.3.0 rejects.

**Test.** `test_call_needs_no_result_only_if_its_client_stopped_waiting` (tests/bench/test_checker_gaps.py).
