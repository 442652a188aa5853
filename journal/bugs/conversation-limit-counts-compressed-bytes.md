# The limit on a conversation counted compressed bytes

**Found by:** a model, reviewing the limit of 128 MiB.

**Symptom:** A chain of 40 calls with one uniform image of 24 MB each was admitted. The server got a
request of 915 MiB, and the engine host took 5.4 GiB.

**Cause:** The shard summed the lengths of the stored zstd frames.

**Fix:** Each call records the size that its frame declares, and the limit sums those. A call that an
earlier release has stored still counts with its compressed size.

**Cost:** Up to 5 bytes per call in the log and in its summary.

**Test:** `test_conversation_beyond_the_byte_limit_is_rejected` in
`tests/scheduler/test_large_prompts.py`.
