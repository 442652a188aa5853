# Small calls exhausted an engine host's memory

**Found by** a model, testing 0.3.0.

**Symptom.** 4,000 calls of 130 bytes, each with the same prompt of 60,000 messages as its parent, left 2.8 GB in an
engine host, also after their deletion.

**Cause.** Each node of the prefix cache held its whole context. The cache evicts by tokens, and such a node adds three.
The adapter's model of a real server's cache uses the same tree.

**Fix.** A node holds only its own segments, so memory is in proportion to the cached tokens.

**Cost.** A copy to the host tier, and an eviction event of a standalone engine, first join the path's segments.

**Test.** `test_memory_does_not_grow_with_the_length_of_a_shared_prefix` (tests/engine/test_prefix_cache.py).
