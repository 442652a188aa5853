# A request that the server rejects got 200

**Found by** a model, testing 0.3.0.

**Symptom.** vLLM answers 400 if `max_tokens` exceeds its context, and plas answered 200. A server that
rejected `budget_tokens` ran the call without it, and could reason beyond the budget.

**Cause.** Claude Code always sends both fields, so the adapter repeated every rejected request without them.

**Fix.** A `max_tokens` of chat completions, Responses or the native API reaches the server unchanged, and its rejection is
the result, unless a larger server accepts it. A lower `limits.context_tokens` does not hide the rejection of vLLM or
SGLang. Codex and mini-swe-agent send no limit. Messages requires one, so there it is still lowered to the remaining
context, which no output could exceed. So are plas's own default, and the limit of a call with `truncation: auto`.
A rejected budget is still removed, but an answer whose reasoning exceeds it fails with the server's rejection.

**Cost.** A client that relied on the lowering gets `context_length_exceeded`. `Sampling` has one more field; calls that
were stored without it are lowered as before. Without a count from the server, the reasoning's tokens are estimated from
its share of the characters.

**Tests.** tests/engine/test_rejected_limits.py and test_context_limit.py.
