# A host's previews filled a slow link

Found by a model, testing the unreleased 0.6.0.

**Symptom.** With 32 streams of log probabilities and 50 Mbit/s from the host to its scheduler, another tenant's call of one token waited 81 s.
The host took 863 MiB, and more with more streams.

**Cause.** A host queued every preview, and stated no size for them, so its connection never counted as congested. Results and heartbeats keep
their order with previews.

**Fix.** While its connection is congested, a host omits log probabilities from previews, as a scheduler does. The call waits 2 s, and the host takes 355 MiB.

**Cost.** After such a gap, a stream's text continues, and its remaining log probabilities arrive at its end.

**Tests.** `tests/engine/test_large_responses.py`.
