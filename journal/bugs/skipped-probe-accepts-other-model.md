# After a hung probe, another model's answers were accepted

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** A server hung, and its address moved to another model. All 40 later calls got that model's answers.

**Cause.** Results skipped the probe of `/v1/models` after one had timed out.

**Fix.** No result skips it.

**Cost.** A hung model list delays each result by 3 s.

**Test.** `test_result_after_a_hung_probe_gets_its_own` (tests/engine/test_model_probe.py).
