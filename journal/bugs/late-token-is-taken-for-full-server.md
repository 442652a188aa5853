# A late first token was taken for a full or a hung server

**Found by** a model, testing 0.5.0.

**Symptom.** After a cache miss of 200,000 tokens beside one stream, a healthy vLLM's request was aborted and its 128 slots
fell to 1. A long prefill with one request behind it lowered them to 2 for 30 s. After one 503, a server without load reports
kept one slot until its stream ended. A mispredicted prefill counted as a hang.

**Cause.** A missed prediction counted as evidence, and the slots rose only when a request started or ended.

**Fix.** A stream returns only if the load reports show a queue that no prefill explains, or if a canary waits too. vLLM's
cache usage and SGLang's counter show a prefill's progress, which also counts as work. Every deadline allows for a cache miss.
An unmeasured server that lists its models gets up to 128 s for a prefill. The slots return to their initial number with time.

**Cost.** A server without load reports returns a queued stream 8 s later. A hang during the prefill of a cached prompt of
115,000 tokens is found 14 s later. A server whose real limit is below the initial 128 slots is overfilled again by the first
burst after a quiet minute.

**Tests.** tests/engine/test_slot_evidence.py.
