# A lost attempt was not charged its latest recomputes

**Found by** a model, reviewing why `plas check` allows a lost attempt more than its ceiling. It was read, and not seen on a real server.

**Symptom.** The service of an attempt whose server failed could be below the upper bound that its host had reported and logged (P3).

**Cause.** A host asks for a larger grant after each preemption that it learns of. If the server fails before that grant, the last report has a bound above the ceiling,
and the shard charged the ceiling.

**Fix.** It charges the larger of the two, which is what the checker allows.

**Cost.** None.

**Test.** `test_lost_attempt_is_charged_the_recomputes_beyond_its_ceiling` (tests/scheduler/test_engines.py).
