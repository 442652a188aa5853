# A request that killed servers, or always got 429, was retried without end

**Found by** a model, testing 0.3.0.

**Symptom.** A prompt on which vLLM's engine died killed each server as soon as it rejoined. A request that a
healthy server always answered with 429 never ended, and its client never saw the message.

**Cause.** Both ended their attempts as `aborted`, which has no limit. Where the limit of 16 losses did apply, it
also failed the calls that had shared the server at each crash.

**Fix.** scheduler/state/retries.py holds all limits. An error of a server that then proves faulty ends the attempt
as `interrupted`, which counts as a loss but is not charged the whole grant. Calls with six losses run one at a
time in their shard, so only the cause reaches 16. A 429 or 503 from a server that answers a canary fails the call
after five attempts and 90 s, which outlasts a rate limit per minute. Three 503s no longer suffice.

**Cost.** After six crashes under the same calls, those calls run serially for a time. The counts restart at a takeover.

**Tests.** tests/scheduler/test_retry_limits.py, and `test_call_that_always_gets_429_from_a_healthy_server_fails`
(tests/engine/test_faulty_servers.py).

**Regression**, found by a second model. Behind a limit of tokens per minute, the small canary passed, so valid calls
that lost the competition for 90 s failed. The count and the time now restart whenever a rejected call of the shard
completes (`test_rejected_call_waits_while_other_rejected_calls_complete`). A call that can never pass therefore fails
only 90 s after such a backlog.

The same model found that isolated calls were never promoted: 10 of 20 had no token long after their server had
recovered. A call's isolation now ends at the promotion threshold, unless it has twelve losses and is close to failing
(`test_isolated_calls_start_at_the_promotion_threshold`). [A later fix](calls-stay-isolated-after-recovery.md)
covers those.
