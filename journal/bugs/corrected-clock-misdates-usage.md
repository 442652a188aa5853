# A scheduler billed on the wrong day after a correction of its clock

Found by a model, testing 0.5.0.

**Symptom.** With a clock that was three days behind at the scheduler's start, and then corrected, usage kept the wrong date.

**Cause.** The day came from the scheduler's own clock, which reads the system time once, so that it never jumps.

**Fix.** Each tick takes the day from the system clock.

**Tests.** tests/fault_simulation/test_usage_days.py.
