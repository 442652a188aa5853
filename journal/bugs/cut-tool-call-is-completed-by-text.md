# A stream marked a cut tool call as completed

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** If a server sent text after the tool call that `max_tokens` cut, a Responses stream marked the
truncated call `completed`, and its repeat marked it `incomplete`.

**Cause.** The withheld text became a new item at the end of the stream, and a new item always completed the
previous one.

**Fix.** In an incomplete response, the last tool call ends as `incomplete` if it is still open when the
result arrives.

**Cost.** None. A tool call whose arguments were complete JSON before the text still ends as `completed` in
the first stream, and as `incomplete` in a repeat.

**Test.** `test_cut_tool_call_is_incomplete_if_text_follows_it` (tests/gateway/test_rendering.py).
`test_complete_tool_call_before_cut_text_has_the_same_status_in_a_repeat` is expected to fail.
