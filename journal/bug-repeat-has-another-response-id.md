# The repeat of a Responses call can have another `id`

**Found by** a model, testing 0.4.0 before its release. **Open.**

**Symptom.** The repeat of a call of 0.1.0 has the same output under another `id`. So can a repeat after a change of
`secret`, and that of a call from before 0.4.0 whose input defines tools, as `tool_search` does.

**Cause.** The ID is not stored: a gateway encodes it from each request. Its format changed after 0.1.0, 0.4.0 added
`has_input_tools`, and its digests of the tools and instructions are keyed with `secret`.

**Fix.** None was attempted.

**Test.** `test_repeat_of_a_response_has_its_id` (tests/store/test_upgraded_translations.py) and
`test_repeat_under_a_new_secret_has_the_same_response_id` (tests/gateway/test_known_issues.py) are expected to fail.
No test shows the tools in the input.
