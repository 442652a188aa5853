# `max_completion_tokens: -1` removed the limit of `max_tokens`

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** A chat request with `max_tokens: 2` and `max_completion_tokens: -1` ran without a limit. No
release had this bug.

**Cause.** The gateway chose between the fields before it treated -1 as omitted.

**Fix.** It uses the first field that is neither absent nor -1.

**Cost.** None.

**Test.** `test_unlimited_token_field_keeps_the_other_limit` (tests/gateway/test_vendor_forms.py).
