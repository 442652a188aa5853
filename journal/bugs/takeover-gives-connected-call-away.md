# At a takeover, another request took a connected client's call

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** 10 of 30 streams ended in `call_claimed` when other clients sent marked, equal requests during a
scheduler's outage.

**Cause.** Every open call could be claimed as soon as the new owner served, before the first client's gateway had
resent its request.

**Fix.** Unless the log shows that its client left before any output, a call cannot be claimed for 2 s. They are
counted in ticks, so a long replay does not use them up, and a second takeover restarts them.

**Cost.** A retry in those 2 s waits.

**Test.** `test_connected_client_keeps_its_call_at_a_takeover` (tests/scheduler/test_undelivered_results.py).
