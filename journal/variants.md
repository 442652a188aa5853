# LoRA adapters as variants of a model

**Problem.** The adapter replaced each request's `model` by the server's base model, so a request for a LoRA adapter got
the base model's answer without any error.

| Option | Verdict |
|---|---|
| Forward the name if the chosen server lists it | Not enough: another server still answers with the base model |
| Make each adapter a model with its own pool | Rejected. Adapters share their server's slots and cache, so each server would be divided among hundreds of mostly idle pools, and each load would change the model table |
| A *variant* inside its model's pool (chosen) | One more condition for an eligible engine, beside the context length, and one more rule for loans |

The set of names is soft state: servers list it, and the balancer spreads it. Two races remain, and each has a guard.

- **A new name.** A shard can dispatch a call before it knows the name. The host therefore applies the names of all of its
  servers, and checks them again with the probe that follows each response. Only a name that is less than 2 s old, and on
  another host, can still count as unknown. Holding the first call of every unknown name for that long would delay agents
  that send a vendor's model name.
- **A name that disappears.** In a fleet that accepts any name, forgetting it would bring the base model back. Shards keep it,
  and log the latest 128. They cannot see whether it was unloaded or its server has left, so they wait 5 minutes if the
  number of engines fell at the same time, and 3 s otherwise.

SGLang lists an adapter under its plain name, but answers that name with the base model, and selects the adapter only for
`MODEL:ADAPTER`. plas sends that form for both names.

**Tests.** tests/models/test_variants.py and tests/scheduler/test_variants.py.
