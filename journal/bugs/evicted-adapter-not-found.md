# An adapter that SGLang had evicted got 404

**Found by** a model, testing 0.5.0.

**Symptom.** With `--max-loaded-loras`, SGLang evicts an adapter and reloads it at its next request. plas never sent that request.

**Cause.** `/v1/models` omits an evicted adapter just as an unloaded one.

**Fix.** An adapter that disappears while the server holds its maximum stays a variant. Without `/server_info`, the maximum is the
previous count. Its requests name `MODEL:ADAPTER`, for which the base model never answers. It is removed when the server rejects
a test request for it, or lists no adapter. Testing each name that disappears would reload it, and evict the next one for ever.
No route lists the evicted adapters, so the enrolment of a full server requests an unknown one, whose rejection names them all.

**Cost.** An unloaded adapter counts as evicted if another takes its place at once, or if the server is full at a later enrolment.
SGLang itself reloads such an adapter too. The rejection's wording is from SGLang's source, and is tested only with a mock.

**Tests.** tests/engine/test_evicted_variants.py, `test_full_sglang_reveals_the_adapters_that_it_has_evicted` in
tests/engine/test_discovery.py, and `test_adapter_that_sglang_has_evicted_runs_until_the_server_rejects_it` in
tests/models/test_variants.py.
