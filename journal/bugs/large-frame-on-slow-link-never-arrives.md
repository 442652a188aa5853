# A large prompt on a slow link was resent for ever

**Found by** a model, testing this release before its end.

**Symptom.** A request with 30 MB of images had no answer on a link of 50 Mbit/s to its host, and filled that link for ever. On an uplink of 4 Mbit/s, a result with
logprobs made its call run three times.

**Cause.** Heartbeats wait behind a frame. After 3.5 s the host asked for a new generation, which discarded the frame as it arrived. In the other direction, the
owner took the host for lost.

**Fix.** Neither side counts silence while one frame keeps arriving, for up to 2 minutes. The lease still ends, so no attempt can run twice. Both cases then took one
transfer, of 5.9 s and 11 s. Fragments that heartbeats can pass would also keep the lease, but need a new frame format and a lease outside the numbered frames.

**Cost.** The host starts no request while the frame arrives. A host on a nearly dead link can keep its calls for 2 minutes instead of 4 s.

**Test.** `test_frame_that_takes_longer_than_the_lease_is_accepted` (tests/engine/test_group.py), `test_only_one_frame_that_makes_progress_counts_as_arriving`
(tests/runtime/test_rpc_frames.py).
