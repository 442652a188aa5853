# Completions lacked vLLM's `stop_reason`

**Found by** a model, testing 0.5.0.

**Symptom.** A client could not tell which stop string or token had ended a chat or text completion.

**Cause.** Only the Messages API used the value.

**Fix.** The result's details keep it, and both APIs return it if the server has.

**Cost.** None.

**Test.** `test_completion_has_the_stop_reason_of_the_server` (tests/engine/test_adapter.py).
