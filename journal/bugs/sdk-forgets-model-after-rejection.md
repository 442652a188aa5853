# The SDK forgot a call's model after a rejected submission

**Found by** a model, reviewing 0.4.0 before its release.

**Symptom.** A submission without `model` got 404, and the client submitted the call again with one. A read of that
call got 400 `model_required` if another model had the same IDs.

**Cause.** The client recorded permanently that the call had no model, before it sent the request.

**Fix.** It counts a call's submissions by model, and removes one without `model` after 400, 404, 413 or 429.

**Cost.** A small dictionary for each of the last 50,000 calls.

**Test.** `test_sdk_ignores_a_rejected_submission_without_a_model` in tests/models/test_retired_names.py.
