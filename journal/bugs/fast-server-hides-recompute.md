# A server that was far faster than predicted hid its recomputes

**Found by** a model, reviewing the [bound of recomputes](recomputes-are-not-charged.md) before its release.

**Symptom.** A new generic server decoded four unstreamed requests at 1,000 tokens/s each, and preempted one. That was charged 2.68 s for 2.91 s of work.

**Cause.** An unstreamed output counted with four times its prediction, even when the response of the request that ended had nine times as much.

**Fix.** If a response has over twice its predicted tokens, the open unstreamed outputs count with twice its rate at that end.

**Cost.** Such an end visits all open requests of its server. That stops once the server is measured.

**Test.** `test_unstreamed_outputs_can_fill_the_cache_faster_than_predicted` (tests/engine/test_recomputes.py).
