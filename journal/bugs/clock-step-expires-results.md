# After a backward step of the wall clock, retention deleted fresh results

Found by a model, testing 0.3.0 with a clock that stepped back two hours.

**Symptom.** With `retention_s = 3600`, each finished program got 410 within seconds, until the scheduler restarted.

**Cause.** The store stamps rows with its wall clock. The scheduler computed the cutoff from a clock that never steps.

**Fix.** The cutoff uses the earlier of the two clocks. A step in either direction now only delays a deletion.

**Test.** `test_backward_step_of_the_clock_expires_no_fresh_program` in tests/scheduler/test_peers_and_clocks.py.
