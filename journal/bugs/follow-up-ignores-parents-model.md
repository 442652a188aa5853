# A reused call ID with a parent in another model got the stored answer

**Found by** a model, reviewing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** Two responses had the same program and call ID in two models. Follow-ups of them with one call ID both
got the first answer, instead of 422 for the second.

**Cause.** The hashes of a follow-up covered its parent's call ID, but not its model.

**Fix.** The checksum in `body_mac` covers the parent's model index.

**Cost.** None. A call from before 0.4.0 has no checksum, and still matches both parents.

**Test.** `test_follow_ups_differ_by_the_model_of_their_parent` in tests/gateway/test_resubmissions.py.
