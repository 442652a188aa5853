# A short vLLM server cut an answer whose prompt was underestimated

**Found by** a model, testing the fix of [cut answers](short-server-cuts-answer.md).

**Symptom.** On vLLM servers of 4,096 and 32,768 tokens, a prompt of 3,913 tokens was estimated at 2,900. The short server gave 183 of 400 output tokens.

**Cause.** The fix relied on a server's rejection of `max_tokens`. vLLM rejects only a value beyond its whole context, and llama.cpp none.

**Fix.** A dispatch to a shorter server has the longest context. If the prompt's upper bound would need a longer server, the host counts the prompt, applies
the rule of [eligibility](../eligibility.md) to that count, and reports an overflow. Sending the needed output instead would move every underestimated
call without `max_tokens` to the longest of several almost equal servers.

**Cost.** One request to the tokenizer for a call near the end of a shorter server's context. A generic server has no such route.

**Test.** `test_output_overflows_a_short_server_only_if_a_longer_one_has_room` (tests/engine/test_context_limit.py).
