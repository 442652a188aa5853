# Another model answered with status 200

**Found by** a model, testing 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| A server that restarted on its port with another model got its former model's calls | A shard knew an engine by its index, and did not compare a snapshot's specification | A changed model, context or cache makes it a new engine, and an attempt is not adopted on another model. `Dispatch.model` lets the host refuse a dispatch that was delayed |
| A stream for an adapter that had just been loaded got the base model's text | The host read `/v1/models` only after the response | It reads the list before the first request under a name, and before each such stream while the server has adapters |
| The base model answered for an adapter that only a request loads | `/v1/models` was taken for all that a server serves | A test request under the name precedes the first call |
| `plas engine --server-model` without a URL answered with random text | It simulated that model | That needs `--engines` |

**Cost.** The first call under a name waits for one or two short requests, on each server and once a minute. Sending each
call under the client's name and falling back on 404 was rejected: it uploads every prompt twice, and SGLang answers an
unknown name with its base model.

**Other servers' adapters.** If a model has variants, a shard's first calls under a new name wait up to 3 s for the lists of all servers. Its very
first adapter at first had no such wait, which would have delayed the first call of every fleet. For 2 s, a server that lacked that adapter
could answer for its name. The wait now also applies if the model has several servers, of which one can load adapters. vLLM shows that by
its LoRA gauge and SGLang by `enable_lora`, so a fleet without adapters does not wait. Generic servers cannot show it, and wait.
A name that has already selected the base model keeps it until the listing arrives. tests/scheduler/test_first_variant.py has the tests.

**Tests.** `test_server_that_restarts_with_another_model_gets_only_calls_of_that_one` (tests/scheduler/test_pools.py),
`test_delayed_dispatch_does_not_run_on_a_server_that_has_another_model` (tests/engine/test_group.py), the last two of
tests/models/test_variants.py, and `test_host_does_not_simulate_a_server_model_unless_told_to` (tests/models/test_faults.py).
