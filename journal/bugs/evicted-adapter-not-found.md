# An adapter that SGLang had evicted got 404

**Found by** a model, testing 0.5.0.

**Symptom.** With `--max-loaded-loras`, SGLang evicts an adapter and reloads it at its next request. plas never sent that request.

**Cause.** `/v1/models` omits an evicted adapter just as an unloaded one.

**Fix.** An adapter that disappears while the server holds its maximum stays a variant. Without `/server_info`, the maximum is the
previous count. Its requests name `MODEL:ADAPTER`, for which the base model never answers. It is removed when the server rejects
a test request for it, or lists no adapter. Testing each name that disappears would reload it, and evict the next one for ever.

**Cost.** An adapter that is unloaded just as another takes its place counts as evicted.

**Limit.** No route lists the evicted adapters, so a host that starts later does not know them.

**Tried and reverted.** SGLang's rejection of an unknown adapter names all that it has had, so an enrolment of a full server took those for evicted.
A model testing that change showed that they include the unloaded ones. After a host's restart, an adapter that had moved to another model then
answered 16 of 16 calls from its old one, which is worse than a 404.

**Tests.** tests/engine/test_evicted_variants.py, and `test_adapter_that_sglang_has_evicted_runs_until_the_server_rejects_it` in
tests/models/test_variants.py.
