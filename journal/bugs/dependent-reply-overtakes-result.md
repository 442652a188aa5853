# A dependent's reply overtook its dependency's result

**Found by** a model, reviewing the backpressure of large results before its release.

**Symptom.** A client awaited a call with a large result and its dependent together, and got the dependent's result first.

**Cause.** Small replies pass large results in a scheduler's outbox and in a gateway, so that one reader cannot delay the others. A resend or a
redirect of only one of the requests had the same effect in 0.5.0.

**Fix.** The SDK returns a final call only once its own requests for the call's direct and indirect dependencies have returned. Those calls are
final, so the wait is that of a response. An order per program in the outbox and the gateway was rejected: a dropped result is fetched again
later, and two connections have no order anyway.

**Cost.** One future per read, and the dependencies of up to 65,536 unread calls per client.

**Test.** `test_result_follows_those_of_its_dependencies` (tests/client/test_dependency_order.py).
