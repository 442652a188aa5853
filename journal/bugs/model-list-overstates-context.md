# `GET /v1/models` overstated the context during an outage

**Found by** a model, reading 0.4.0 before its release. A paused engine host reproduced it.

**Symptom.** While a model had no engine, `max_model_len` was `limits.context_tokens`, however small its servers were.
An agent that sized its compaction by it would overflow later.

**Cause.** A shard without engines reports the limit, and the gateway used the limit if no shard answered.

**Fix.** Only shards with engines count. Without any, the field is null.

**Cost.** A client must accept null during an outage.

**Test.** tests/gateway/test_model_list.py.
