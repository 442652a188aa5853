# A failed lookup of an adapter selected the base model

**Found by** a model, reviewing the fix in [another-model-answers.md](another-model-answers.md).

**Symptom.** After one reset of the test request for an adapter that vLLM's resolver would load, the base model answered with 200.
Behind a router that answers unknown models with 400, a fleet that accepts every name gave 400 for every other name.

**Cause.** Any error but a 400 meant "no such adapter", and any 400 meant "the adapter cannot load".

**Fix.** A name selects the base model after a 404, or after the status that a working server also gives for a name that cannot
exist. Any other error ends the attempt, and the call is retried. A name that has selected the base model keeps it meanwhile.

**Cost.** Two more test requests per name and minute on a server whose status for unknown names is not 404.

**Tests.** tests/engine/test_name_resolver.py.
