# A resubmission found another model's call of the same ID

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A program used one call ID in two models. The repeat of a call without `model` got the other model's result or
422. After the deletion of one part, the repeat of the other part's call got 410.

**Cause.** A request without `model` matched every part, and a tombstone matched every name.

**Fix.** A part whose calls all had a name declines such a request in the route's first pass, forbids later steps to admit
it, and answers in the second pass. A tombstone also holds the hashes of its part's names.

**Cost.** 8 bytes per name in a tombstone. A retired or deleted part has no second pass, so it still answers a request without
`model` for its own call IDs, as does a tombstone of an earlier release for every name.

**Test.** tests/models/test_equal_call_ids.py.
