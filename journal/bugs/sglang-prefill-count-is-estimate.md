# On SGLang, a prompt with a prefill was counted as bytes / 4

**Found by.** A model, testing the changes since 0.5.0.

**Symptom.** Both count routes returned 138 for a prompt of 390 tokens, with status 200.

**Cause.** SGLang's `/tokenize` rejects `add_generation_prompt: false` with `continue_final_message`, and every 400 counted as a missing
feature.

**Fix.** The count omits that option, which the chat route ignores. A 400 means a missing feature only if a test message gets one too.

**Cost.** A rejected count takes a second request.

**Test.** tests/engine/test_tokenizer_guards.py.
