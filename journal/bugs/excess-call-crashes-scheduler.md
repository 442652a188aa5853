# A flooding tenant crashed the scheduler on servers with a tier

**Found by** a model, testing 0.5.0.

**Symptom.** On servers with a KV tier, one flooding tenant beside another ended the scheduler with a `KeyError`, usually within a minute.

**Cause.** A call that was queued as an excess call got a foreground priority again, while its tenant still counted as flooding.
If it found no engine, placement by deadline skipped it, which looked it up in the foreground heaps.

**Fix.** Only a call that is queued in the foreground is skipped.

**Cost.** None.

**Test.** `test_excess_call_that_regains_the_foreground_waits_in_its_own_queue` (tests/policy/test_deadlines.py).
