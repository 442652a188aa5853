# A follow-up in a session needed the cell of its program's ID

Found by a model, testing 0.5.0.

**Symptom.** A follow-up with new `instructions` got 503 while the cell of its forwarding record was out.

**Cause.** Its lookup and its copy of the prompt name no parent, so they went to the record first.

**Fix.** Both go to the stored ID first, where a lookup now tells an absent program from an absent call. Any request with a session goes
first to whichever of its two shards is available.

**Cost.** The lookup skips the record only from fleet version 6 on.

**Tests.** tests/fault_simulation/test_cell_isolation.py.
