# SIGTERM to `plas sweep` left its workers running

Found by a model, testing 0.3.0.

**Cause.** A worker of `ProcessPoolExecutor` waits on a queue whose write end it also holds, so it never sees its parent end.

**Fix.** A thread in each worker waits for the parent, and then ends the process. `simulate` and `plan` use the same pool.

**Test.** `test_workers_end_with_their_sweep` in tests/bench/test_recorded_fleets.py.
