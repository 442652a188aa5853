# One server without a tool parser failed a model's tool calls

**Found by** a model, testing 0.5.0.

**Symptom.** One vLLM without `--enable-auto-tool-choice` among four servers failed 20 to 55% of the calls with tools, with
status 400. `plas status` exited with 0. An SGLang without a parser returned its share of the tool calls as text.

**Cause.** The enrolment test found it, and only logged a warning.

**Fix.** Engines report their missing [capabilities](../capabilities.md), which eligibility, loans and `plas status` use.

**Cost.** Four fields in the protocol. A generic server gets up to two test requests after its first rejection of a call with tools.

**Tests.** tests/engine/test_capabilities.py, tests/scheduler/test_capabilities.py, and
`test_every_shard_keeps_an_engine_with_each_capability` in tests/balancing/test_balancer.py.
