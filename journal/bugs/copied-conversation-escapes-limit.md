# A copied conversation escaped its limit

**Found by:** a model, testing 0.5.0.

**Symptom:** A Responses conversation with tools and one image of 30 MB per turn grew beyond 204 MiB,
although the limit is 128. Each turn stalled the gateway for up to 3.4 s, and another tenant got 503.

**Cause:** A reply without a tool call ends its inferred program, so the gateway copied the whole
conversation into the next one. A copy has no parent, so nothing checked or paced it. New
`instructions` had the same effect.

**Fix:** The shard refuses to read a conversation above the limit. The gateway reads it in pages,
charges a large copy to the tenant's rate for large bodies, and translates it in a worker thread. A
conversation above 8 MiB keeps its program, so its turns copy nothing.

**Cost:** Such a conversation keeps its attained service from turn to turn, as one without tools does.

**Tests:** `tests/fault_simulation/test_copied_conversations.py`.
