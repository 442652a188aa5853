# The repeat of a copied follow-up got 400 after a retirement

**Found by** a model, reviewing 0.4.0 before its release.

**How it showed.** A finished program's follow-up with new instructions, repeated under another name of its retired
model, got `previous_response_not_found`.

**Cause.** The retired part deferred to the other models. The gateway then read the parent's dropped text, for a step
that could not admit the call.

**Fix.** Such a step reads no text.

**Cost.** None.

**Test.** `test_copied_follow_up_of_a_finished_program_is_repeated_under_an_alias` in
`tests/models/test_moved_aliases.py`.
