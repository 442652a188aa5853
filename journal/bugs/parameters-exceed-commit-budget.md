# Calls' parameters made one commit of any size

**Found by** a model, reviewing the bounds of commits before their release.

**Symptom.** 1,200 open calls had a `response_format` of 250 KB each. After an outage of 35 s, the new owner wrote one record of 347 MiB, took 1.8 GB, and lost
the shard twice. 450 such calls during a pause of the store formed one record of 93 MiB.

**Cause.** A transaction's size counted prompts and results only. A new owner's first entry of a program repeated all its open calls, and a shift of the clock
changes all programs in one commit.

**Fix.** Parameters and summaries count. After a takeover, the calls beyond 4 MiB in all get an update instead of a copy. The largest records are now 11 and 7 MiB.

**Cost.** An update has no admission time. After a second takeover before the program's next snapshot, such a call's `timing` includes the first shift. Its wait
is exact. Several commits for the shift would have left waits on two clocks after a crash between them.

**Tests.** `test_waiting_parameters_are_committed_in_pieces` and `test_takeover_with_another_clock_does_not_log_all_parameters_at_once`
(tests/scheduler/test_commit_budgets.py).
