# A follow-up of a running response lacked its output

**Found by:** a model, testing 0.3.0.

**Symptom:** A request with new `instructions` named a still streaming response as
`previous_response_id`. It got 200 from a prompt without that response's output, and was ordered
before it.

**Cause:** New instructions, another model or a successor need a copy of the parent's prompt.
`GetPrompt` also serves engine hosts, so it answers for a running call, without output. The copy has
no dependency.

**Fix:** The gateway waits until the parent is final, and only then reads its prompt.

**Regression, found by a second model:** A streamed follow-up was silent while it waited, so a read
timeout ended it. It now gets its headers and comments (`tests/gateway/test_waiting_follow_ups.py`).
A third model saw that an error after those comments lacked `response.created`, which now precedes it.

**Cost:** One more read per copy. Headers that precede the admission name no inferred program.

**Test:**
`tests/gateway/test_call_identity.py::test_follow_up_with_new_instructions_waits_for_a_running_response`.
