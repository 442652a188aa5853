# One transient error disabled vLLM's default output limit

**Found by** a model, reading the code for 0.4.0. It was shown only in a unit test.

**Symptom.** With a low `limits.context_tokens`, calls without `max_tokens` could exceed the model's default output limit
until their server enrolled again.

**Cause.** The probe of that limit cached its fallback after any error but an overload.

**Fix.** After an error, the result is cached only if the server has rejected the request as invalid.

**Cost.** The next call repeats a failed probe. The call whose probe has failed still gets the fallback.

**Test.** tests/engine/test_default_output_limit.py.
