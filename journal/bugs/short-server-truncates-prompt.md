# A short server truncated a prompt that an idle long one held

**Found by** a model, testing the fix of [cut answers](short-server-cuts-answer.md).

**Symptom.** On vLLM servers of 4,096 and 32,768 tokens, a prompt of 4,513 tokens was estimated at 3,500. With `truncation: auto`, half of the
requests lost the start of their prompt, and got one output token.

**Cause.** A short server had to report an overflow only if the client had set `max_tokens` and no truncation.

**Fix.** A server gets `truncation: auto` only if none is longer, and `limits.default_max_tokens` is as exact as a client's value.

**Cost.** One rejected request before the call moves.

**Test.** `test_only_the_longest_server_may_shorten_an_underestimated_call` (tests/scheduler/test_context_lengths.py).
