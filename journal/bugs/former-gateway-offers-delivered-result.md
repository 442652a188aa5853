# Two clients got one sample after a proxy's resend

**Found by** a model, testing 0.6.0 before its release. 0.5.0 has it too.

**Symptom.** A gateway was paused, and HAProxy resent its request through another, whose response reached the client. After the first
gateway had resumed, another client's marked retry of an equal request got the same result.

**Cause.** The first gateway saw its client's close, and reported that the result had reached nobody. Both gateways derive the same
call ID from `X-Plas-Request-Id`, so the shard took that for the report of the request that had the result.

**Fix.** A shard logs that a request was submitted twice, in `claimants`. It then accepts a report only for the delivery that it has
recorded for that gateway. A resend through another connection does not take over a delivery that has left.

**Cost.** If such a request also loses its result in a takeover, its retry runs again. The shard logs nothing for a program that is
no longer live, so the bug remains if the gateway was paused just as it received the result of a program's last call.

**Tests.** `test_former_gateway_gives_no_retry_the_result_of_a_proxys_resend` (tests/scheduler/test_probed_retries.py).
