# The fleet simulation read a real clock

**Found by** a model, testing the changes after 0.5.0. No release had it.

**Symptom.** None was seen, but a seed could replay differently on a slower machine.

**Cause.** A connection's limit on its handlers' time, and a gateway's pause after a large result, read `time.perf_counter`, which the simulation did not replace.

**Fix.** That clock stands still, or counts function calls in a burst. The product is unchanged.

**Test.** The planted defect of hosts in `tests/fault_simulation/test_bursts.py` removes the connection's limit.
