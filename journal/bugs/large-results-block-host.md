# Results with log probabilities made a healthy host look lost

**Found by** a model, testing 0.5.0.

**Symptom.** 48 unstreamed results of 16 MB that ended together made 31 calls run again.

**Cause.** The host buffered all responses at once, and decoded and compressed them in one iteration of its loop, for longer than its lease.

**Fix.** It reads six large responses at a time, decodes them in slices, and keeps those of open streams compressed. See [backpressure](../backpressure.md).

**Cost.** A large response can wait in its server. That time counts in the call's time on the engine.

**Tests.** tests/engine/test_large_responses.py.
