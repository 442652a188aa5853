# A conversation with 1 GB of images stopped its cell

**Found by:** a model, testing 0.3.0.

**Symptom:** Reading its whole prompt exceeded SQLite's frame and PostgreSQL's array limit, and the
commit was repeated for ever.

**Cause:** An image counts 1,024 tokens whatever its size, so no limit bounded the bytes of a chain
of calls.

**Fix:** A call whose ancestors have over 128 MiB of stored input is rejected as a context overflow.
A longer conversation that an earlier release has stored can still be read whole by a request that
copies it.

**Cost:** Such a conversation must be shortened by its client.

**Test:** `test_conversation_beyond_the_byte_limit_is_rejected` in
`tests/scheduler/test_large_prompts.py`.
