# An oversized prompt stalled a server

**Found by** a model, testing 0.5.0.

**Symptom.** A prompt of 16 MB made SGLang, with a context of 8,192 tokens, silent for over a minute. It was taken for hung, and
another tenant's calls ran again.

**Cause.** Any prompt reached a real server, because only its tokenizer knows the count.

**Fix.** The shard refuses a prompt whose estimate exceeds 131,072 tokens and eight times the longest context. It would need over
32 bytes per token to fit.

With `truncation: auto`, the count is 524,288 tokens: 131,072 refused prompts that vLLM cuts, and no limit would let any client stall a server.

**Cost.** `truncation: auto` no longer cuts a prompt beyond that limit, and the error states the estimate.

**Test.** `test_prompt_far_beyond_every_context_reaches_no_server` (tests/scheduler/test_context_lengths.py).
