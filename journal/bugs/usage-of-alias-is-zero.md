# The usage of an alias was zero

**Found by** a model, testing 0.5.0.

**Symptom.** `/v1/usage?model=ALIAS` gave zeros with status 200.

**Cause.** Calls count under their model's own name.

**Fix.** The query gets 400 with that name, unless a record has the given one. Resolving the alias was rejected: it can have moved, and several aliases share a model,
so a bill would count calls twice.

**Cost.** None.

**Test.** tests/models/test_usage_filters.py.
