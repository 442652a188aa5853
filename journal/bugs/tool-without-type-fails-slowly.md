# A tool without `type` failed slowly on llama.cpp

**Found by** a model, reviewing 0.4.0 before its release.

**Symptom.** The chat call got 500 `call_failed` after seconds, which SDKs retry.

**Cause.** The gateway forwarded the tool unchanged. vLLM accepts that, but llama.cpp answers 500.

**Fix.** The gateway adds `"type": "function"`. Requests whose tools all have a type keep their bytes.

**Cost.** One more scan of `tools` in each chat request.

**Test.** `test_tool_without_a_type_gets_the_type_function` in tests/gateway/test_server_dialects.py.
