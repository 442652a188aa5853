# llama.cpp continued a completed assistant message

**Found by.** A model, testing the changes since 0.5.0.

**Symptom.** A Responses input that ended with a completed output, or a follow-up without input, returned the old text plus a few tokens. An
unstreamed reply also repeated a prefill's reasoning, and a prefill of several parts.

**Cause.** llama.cpp takes every final assistant message for a prefill. The adapter removed only the repeated `content`, joined without
llama.cpp's separator.

**Fix.** Such a call has the unhashed option `continue_final_message: false`, for which llama.cpp gets an empty user message at the end. On
build 9222, no value of `continue_final_message`, `add_generation_prompt` or `prefill_assistant` in the request started a new turn, and an
empty assistant message ended the prompt without opening one. The adapter joins a prefill's parts itself, and removes its reasoning too.

**Cost.** The model sees an empty user turn.

**Test.** tests/engine/test_llama_cpp.py, tests/engine/test_requests.py.
