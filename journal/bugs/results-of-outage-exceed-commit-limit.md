# A cell never recovered from a store outage with large results

**Found by** a model, testing 0.5.0.

**Symptom.** 288 results with log probabilities ended while the store was paused. Their commit exceeded 1 GiB, and the store
rejected it for ever.

**Cause.** Hosts sent every result at once, and the open transaction had no size limit.

**Fix.** A transaction of 4 MiB becomes a queued batch, and a host sends results only within a window that the
acknowledgements open. See [commit-budgets](../commit-budgets.md).

**Cost.** A host writes waiting results above 64 MiB to temporary files. If it crashes during the outage, their calls run again.

**Test.** `tests/scheduler/test_commit_budgets.py`, `tests/engine/test_report_budgets.py`.
