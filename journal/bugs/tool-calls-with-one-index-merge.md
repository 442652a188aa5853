# Two streamed calls of one tool can merge

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Two calls of one tool with one index and different IDs become one if the first has empty arguments.

**Cause.** A server that gives each fragment its own ID and repeats the name sends the same deltas for one call.

**Fix.** A fragment without a new ID shows that the server has one ID per call. The calls are separated if such a fragment
comes anywhere in the response, up to the first one with the second call's arguments.

**Cost.** The calls still merge if every fragment up to that one has a new ID. No fix is possible for that: the deltas equal
those of one call, and splitting them would make an agent run a call that the model did not make. That was tried: a call
with an empty first fragment became two.

**Tests.** `test_tool_calls_with_one_index_are_separated_by_their_ids` (tests/engine/test_answers.py).
