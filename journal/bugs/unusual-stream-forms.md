# Unusual but complete streams were corrupted, failed or never ended

**Found by** a model, testing 0.3.0.

**Symptom.** Two tool calls with different IDs and one index merged into invalid JSON, with status 200.
`"choices": null` or `"delta": null` failed the call. A stream whose connection stayed open after `[DONE]` did not
end. `completion_tokens` could exceed the server's final count.

**Cause.** The adapter told tool calls apart by their index alone, rejected those nulls, ended a request only with
its HTTP response, and reported the highest running count.

**Fix.** A new ID with a name starts another call, unless the previous call's arguments are incomplete, because some
servers give each fragment an ID. Null stands for an absent field. A stream ends at `[DONE]`, or at the usage that
follows its finish reason. The result has the last usage, and service still covers the highest count.

**Cost.** None known.

**Tests.** `test_tool_calls_with_one_index_are_separated_by_their_ids` and
`test_final_usage_replaces_a_higher_running_count` (tests/engine/test_answers.py), and
tests/engine/test_connection.py.

**Regression**, found by a second model. If each fragment had its own ID and repeated the name, an empty first or last
fragment became another call. A repeated name now starts a call only after complete JSON arguments. Two calls of one
tool with one index therefore merge if the first has an empty string as its arguments, as in 0.3.0.
