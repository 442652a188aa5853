# A slow model list delayed every result

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Results took up to 6 s longer while `/v1/models` was slow or hung.

**Cause.** A result waited for the running probe and then for its own, and ignored their timeouts.

**Fix.** Each result has its own, concurrent probe.

**Cost.** Results no longer share probes. A slow list still delays each result once, by up to 3 s: a shorter wait
would commit a replaced model's answers.

**Tests.** tests/engine/test_model_probe.py.
