# A handoff splits an inferred program if tool call IDs are long

**Found by** a model, testing 0.3.0. Fixed in 0.5.0 by giving such servers a shorter ID; see [request-hash.md](../request-hash.md).

**Symptom.** On llama.cpp, a run without a session header starts a new program whenever its opening changes.

**Cause.** The program's tag and the server's ID do not fit into 40 characters, so the ID has no tag. The last
assistant message then identifies the program, but only in the shard of its opening.

**Why it stayed open in 0.4.0.** The server's ID has 190 random bits and the program 128, and 40 characters hold 240. A fix must
either give servers other IDs than their own, exceed the length to which clients cut IDs, or ask every shard about each
such request, which makes it depend on all cells. The docs promise the opposite of each.

**Attempt.** A prototype put the program's slot into the 8 spare characters, and searched for a root in that slot.
With 2 shards and mock servers, of 20 handoffs each:

| | Split, without call IDs | Split, with call IDs | Slowest follow-up |
|---|---|---|---|
| No tag | 11 | 20 | 0.04 s |
| Prototype | 0 | 20 | 1.04 s |

It was discarded. The search blocks the gateway for 65,536 hashes per initial shard on average, and a call with an ID
must stay under one root. A root of 36 bits would fit, but a root is the scope of call IDs, and a million openings would
collide about 7 times.

**Rejected without a prototype.** Asking all shards, with a timeout, depends on their aliases, which a takeover partly
loses. A retry could then miss its call and run it again, which is worse than a split. Short roots only for calls without
an ID would split every conversation that mixes both kinds of call.

**Test.** `test_long_id_keeps_a_handoff_in_its_program` in tests/gateway/test_tool_call_ids.py.
