# Test requests excluded working servers, or ended their calls

**Found by** a model, testing 0.5.0.

**Symptom.** vLLM was never enrolled with a base model, or with ranks behind its Rust frontend. Behind llama.cpp's router with
`--models-max 1`, each long call of a further model failed.

**Cause.** Every test was a chat request for the first model. A base model has no chat template, and the router unloads its model
for a request that names another. The test for a missing rank accepted any error but a 400 with unknown wording.

**Fix.** A server that rejects a chat request and completes a text lacks the [capability](../capabilities.md) `chat`, and gets text
completions as tests. Except on vLLM and SGLang, whose variants run together, a test names the model of the latest request. If
it fails, the server's own model decides, or one request for a model that cannot load would remove a router again and again. Any
rejection of the missing rank counts if rank 0 works. With `--server-kind vllm`, the Rust frontend also gets vLLM's option tests.

**Cost.** One more request for each failed enrolment test.

**Tests.** `test_server_without_a_chat_template_gets_only_text_completions` in tests/engine/test_capabilities.py,
`test_ranks_behind_a_frontend_with_another_error_are_enrolled` in tests/engine/test_ranks.py, and
`test_canary_names_the_variant_that_a_router_has_loaded` in tests/models/test_variants.py.
