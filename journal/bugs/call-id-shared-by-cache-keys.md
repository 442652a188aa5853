# A call ID matched the call of another `prompt_cache_key`

**Found by:** a model, testing branches of one conversation.

**Symptom:** Branches with their own `prompt_cache_key` and the same call ID got 422, or another
branch's result. After a restart, the repeat of the latter ran and returned other text.

**Cause:** The call index includes the key. After a miss there, the program that an alias or a tag
had selected was searched by the bare call ID.

**Fix:** If that program has the ID under another digest, the call starts a successor.

**Cost:** None.

**Test:**
`tests/gateway/test_call_identity.py::test_branches_with_their_own_cache_keys_can_share_a_call_id`.
