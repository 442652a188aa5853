# A resubmission found another model's call of the same ID

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A program used one call ID in two models. The repeat of a call without `model` got the other model's result or
422. After the deletion of one part, the repeat of the other part's call got 410.

**Cause.** A request without `model` matched every part, and a tombstone matched every name.

**Fix.** Each call records the model name of its request. A part declines a request without `model` for such a call in
the route's first pass, forbids later steps to admit it, and answers in the second pass, which includes retired models. A
first version decided per part, so one follow-up without `model` disabled the check. A tombstone also holds the hashes of
its part's names, and of each call's.

**Cost.** 10 bytes per summary, and 8 bytes per such hash. Calls of earlier releases are still decided per part, their
tombstones answer for every name, and a call from when the fleet accepted any name counts as one without `model`.

**Test.** tests/models/test_equal_call_ids.py.
