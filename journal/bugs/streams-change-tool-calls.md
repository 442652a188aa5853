# Streams changed the arguments of tool calls

**Found by:** a model, testing 0.3.0.

**Symptom:** A late fragment of the first tool call gave the second one the first one's arguments in
a Responses stream. The repeat of a Messages stream with cut arguments had `invalid_json` where the
first had the fragment.

**Cause:** A late fragment made a closed tool call the current one, although its item was not the
last. Messages repaired arguments only if no preview had sent any, which depends on timing.

**Fix:** Previews never return to a closed tool call. At the end, chat completions send the rest by
index; the other APIs accept whitespace, and otherwise end in `stream_diverged`. Messages stream
whatever starts as an object unchanged, and repair the rest, with or without previews.

**Cost:** The replay of cut arguments is now the cut JSON, as in the first stream.

**Test:** `tests/gateway/test_rendering.py::test_late_fragment_stays_with_its_own_tool_call` and
`test_replayed_messages_stream_has_the_same_tool_input`.
