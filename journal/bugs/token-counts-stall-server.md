# One tenant's token counts stalled a server

**Found by.** A model, testing 0.5.0.

**Symptom.** Beside counts of a 6 MB text, another tenant's short calls on SGLang took tens of seconds.

**Cause.** A count passes no admission and had no size limit, but occupies the tokenizer that every call needs.

**Fix.** A host rejects a text of over 16 bytes per token of its server's context, and the shard picks a server with a long enough
context if there is one. With API keys, a tenant's counts get 256 KiB of text per second and server, after a burst of 1 MiB.

**Cost.** Further counts wait for up to 10 s, and then get 503. One count can still take a tokenizer as long as four full prompts.

**Test.** tests/engine/test_tokenizer_guards.py.
