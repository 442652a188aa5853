# A tombstone hid a retired model's result

**Found by** a model, testing the routing of repeats without `model`. No release had it.

**Symptom.** The repeat without `model` of a retired model's call got 410 if the program's part in the only served model
was deleted.

**Cause.** The retired part declines such a request until a second pass, and the tombstone ended the route before that
pass.

**Fix.** A tombstone that lacks the call passes the request on if a second pass can follow.

**Cost.** None.

**Test.** `test_resubmission_without_a_model_reaches_a_retired_part_beside_a_deleted_one`
(tests/models/test_equal_call_ids.py).
