# A handoff splits an inferred program if tool call IDs are long

**Found by** a model, testing 0.3.0. **Open.**

**Symptom.** On llama.cpp, a run without a session header starts a new program whenever its opening changes.

**Cause.** The program's tag and the server's ID do not fit into 40 characters, so the ID has no tag. The last
assistant message then identifies the program, but only in the shard of its opening.

**Why it is open.** The server's ID has 190 random bits and the program 128, and 40 characters hold 240. A fix must
either give servers other IDs than their own, exceed the length to which clients cut IDs, or ask every shard about each
such request, which makes it depend on all cells. The docs promise the opposite of each.

**Test.** `test_long_tool_call_id_carries_its_inferred_program` in tests/gateway/test_known_issues.py, which is
expected to fail.
