# The SDK returned the call of another model

**Found by** a model, reviewing 0.4.0 before its release.

**Symptom.** A client submitted one call ID twice in a program: without `model`, as the child of a call in `large`, and
with `model="small"`. Reads and cancellations of the first call reached the second.

**Cause.** The SDK recorded only the submissions that named a model, so the ID did not look ambiguous.

**Fix.** It also records a submission without a model. A read of that ID then asks all models, and gets 400
`model_required` if several have it.

**Cost.** Such calls count towards the 50,000 that a client remembers.

**Test.** `test_sdk_does_not_read_a_call_without_a_model_in_that_of_an_equal_call_id` in tests/models/test_rollouts.py.
