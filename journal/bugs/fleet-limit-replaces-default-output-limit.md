# The fleet's context limit replaced a model's default output limit

**Found by** a model, testing the code for 0.4.0.

**Symptom.** With `limits.context_tokens` below the context of vLLM, a request without `max_tokens` got 998 tokens,
where the server itself gave 20.

**Cause.** The adapter sends the remaining context as `max_tokens`, which overrides the model's `max_new_tokens`.

**Fix.** It sends the lower of the two. vLLM publishes the default on no standard route, so the adapter reads it from
the rejection of an oversized `min_tokens`.

**Cost.** One rejected request, before the first such call after an enrolment or a reload. If its wording changes or it
times out, the default is overridden as before.

**Test.** tests/engine/test_default_output_limit.py.
