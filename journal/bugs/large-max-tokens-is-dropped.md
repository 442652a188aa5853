# A large `max_tokens` cut the answer at the model's default length

**Found by** a model, testing 0.5.0.

**Symptom.** On a vLLM whose model has `max_new_tokens: 300`, a Messages request with a `max_tokens` at or above
`limits.context_tokens` got 300 tokens, and one just below it got the whole answer.

**Cause.** The adapter took a `max_tokens` at the limit for an omitted one, and sent none.

**Fix.** It asks `Sampling.has_default_max_tokens`.

**Cost.** vLLM rejects such a request once, as it does for any `max_tokens` beyond its context.

**Test.** `test_max_tokens_at_the_fleets_limit_replaces_the_default` (tests/engine/test_default_output_limit.py).
