# A resize deferred calls beyond the promotion threshold

**Found by** a model, testing the code for 0.4.0.

**Symptom.** With a threshold of 120 s, one-token calls waited 530 s for their program's longest call on an idle fleet.

**Cause.** The coordinator renewed the deferral without limit. Its expiry also restarted the call's wait.

**Fix.** A call that waits for an export is suspended, keeps its wait, and is queued at `promotion_threshold_s`.

**Cost.** A call can still wait for the whole threshold on an idle fleet.

**Still open.** A program whose calls keep overlapping by more than the threshold prolongs the resize until they stop
doing so. A program moves only without an attempt, so the alternatives are to abort a call or to delay one without limit.
Both were built and undone: the first ran a call twice, and the second broke the progress bound. Starting new calls in the
target would give one program's sequence numbers and service total two writers.

**Tests.** tests/scheduler/test_export_deferral.py.
