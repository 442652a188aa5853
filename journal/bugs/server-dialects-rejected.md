# Chat requests that a server answers got 400

**Found by** a model, comparing 0.4.0 before its release with vLLM and llama.cpp.

**Symptom.** The gateway rejected `max_tokens: -1`, a list as `logit_bias`, `ignore_eos: null`, a prompt of one empty
user message, and a tool without `type`.

**Cause.** It checked those fields against OpenAI's schema, and required a prompt with an estimated token.

**Fix.** In chat completions, -1 and null equal an omitted field. The `logit_bias` and the tool reach the server
unchanged, which decides. A prompt of only empty messages counts as one token.

**Cost.** `max_tokens: -1` now also runs on servers that would reject it. A prompt without any message still gets 400.

**Tests.** tests/gateway/test_server_dialects.py.
