# An adapter got 404 after it had moved to another model

**Found by** a model, testing 0.5.0.

**Symptom.** An adapter was unloaded from the servers of one model, and loaded on those of a later one. Its calls got 404 for
good. If both models listed it, it stayed on the first, even without any server or alias there.

**Cause.** A model remembers an unloaded adapter's name, so that its base weights never answer for it. The first model that
knew the name got the call, however it knew it.

**Fix.** A name selects a model whose servers list it, then one whose servers can return, and only then one that remembers it.
Among equals, a model without an alias is last. A running program moves only once its own model counts the adapter as unloaded,
and only to a model that has it, so neither a restart nor a glob changes its weights. Until its hosts have attached, a
new owner takes from the log which names were listed.

**Cost.** While two models list one name, new programs use the second during a restart of all servers of the first.

**Tests.** `test_program_follows_its_variant_to_another_model` and the two after it in tests/scheduler/test_variants.py.
