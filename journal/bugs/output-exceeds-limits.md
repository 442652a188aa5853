# Output exceeded `max_tokens` and `limits.context_tokens` on real servers

**Found by** a model, testing 0.3.0.

**Symptom.** On llama.cpp with `--context-shift`, a `max_tokens` at or above the context gave an output without end,
which was undercharged. On any server, prompt and output together exceeded a lowered `limits.context_tokens`. A
`max_tokens` beyond vLLM's remaining context became the model's default, which can be lower.

**Cause.** The adapter dropped such a `max_tokens`, assuming that the context ends every output, and compared only
the prompt with the limit.

**Fix.** `select_max_tokens` decides the request's limit, and the grant covers that value. llama.cpp always gets one:
the client's, else its own `--n-predict`, else its context length. If the fleet's limit is below the server's context
and the call can reach it, the server counts the prompt, and the output gets the rest. A prompt is truncated only
if its count overflows. A `max_tokens` that a server rejects is lowered to the remaining context.

**Cost.** One `/tokenize` request for each such call. If the fleet's limit applies to a call without `max_tokens`, it
replaces a lower default of vLLM's model. A prompt that is truncated to that limit gets one token, as on vLLM itself.

**Tests.** tests/engine/test_context_limit.py, `test_request_has_an_output_limit_that_its_charge_covers`
(tests/engine/test_server_engine.py), and the default limit's case in tests/engine/test_llama_cpp.py.

**Regression**, found by a second model. With a lowered limit and no tokenizer, the added `max_tokens` could exceed a
generic server's context, and its error failed a valid call unless it had a known wording. After any rejection by a
generic server, the request is now repeated once without a limit that the client did not set, so only that server's
context limits the output (tests/engine/test_wrong_servers.py).
