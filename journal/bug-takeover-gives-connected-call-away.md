# At a takeover, another request took a connected client's call

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** 10 of 30 streams ended in `call_claimed` when other clients sent marked, equal requests during a
scheduler's outage.

**Cause.** Every open call could be claimed as soon as the new owner served, before the first client's gateway had
resent its request.

**Fix.** A call that was not logged as abandoned cannot be claimed for 2 s, as in 0.3.0.

**Cost.** A retry in those 2 s runs the call again.

**Test.** `test_connected_client_keeps_its_call_at_a_takeover` (tests/scheduler/test_undelivered_results.py).
