# A `refusal` that was no string failed the call

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** `"refusal": false` gave 502.

**Cause.** The field had to be a string or null.

**Fix.** Other values are ignored.

**Cost.** None.

**Test.** `test_refusal_that_is_no_text_is_ignored` (tests/engine/test_refusal.py).
