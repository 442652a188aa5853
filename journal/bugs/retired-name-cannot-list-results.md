# No name listed the results of a model that had been retired

**Found by** a model, reviewing 0.4.0 before its release.

**Symptom.** A program continued in a successor while its model was retired. `/results` under the old model's name
then got 400, even after a rollback. So did the read of a call ID that both parts had.

**Cause.** The name reached both models, and two lists of results or two calls cannot be combined.

**Fix.** Such a request first goes only to the model that has the name, and to its successors after a 404 or 410. A
call counts in that first step only if its program has used the name there, which is when a resubmission would join
it. Each part's results can be listed under the name of its own model.

**Cost.** A second round trip for what only the successor has.

A reviewing model found that a client which polled under the old name then never learned of its later calls. Where the
retired part ends, the gateway now asks the successors, and answers 400 if the program has continued.

**Tests.** tests/models/test_retired_names.py.
