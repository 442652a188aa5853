# The documented vLLM command published prompts on all interfaces

**Found by** a model, reviewing 0.3.0.

**Symptom.** The command of docs/vllm.md, and the adapter's warning, set the KV events' endpoint to `tcp://*:5557`. Those
events contain the prompts' tokens, and have no authentication.

**Cause.** vLLM binds only endpoints with a wildcard, and connects to all others, so an address cannot replace the `*`.

**Fix.** Both now name `tcp://*:0`, which vLLM binds to `VLLM_HOST_IP` alone. The adapter reads the port from
`/kv_event_sources`.

**Cost.** The port is not fixed, so a firewall must allow the engine host by its address.

**Test.** The servers of tests/vllm use this endpoint. No test checks the documented command itself.
