# Over a long round trip, the SDK's wait never ended

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** With a round trip of 0.75 s, `get_results(wait_s=20)` neither returned nor raised, and the client opened
three connections per second.

**Cause.** A ping had a fixed 0.3 s for its answer. The client replaced the working connection, and each resend
restarted the wait.

**Fix.** The limit includes the connection's round trip. That is the lower of two samples, the handshake and the time
to the first frame, so a pause during one of them does not slow later failovers.

**Cost.** A failover from a paused gateway takes one more round trip, in whole ticks of 0.1 s.

**Test.** `test_waiting_request_is_not_resent_over_a_long_round_trip` in tests/client/test_slow_links.py.
