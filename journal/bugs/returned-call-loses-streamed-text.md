# A failover broke the stream of a call that its simulated engine had returned

Found by a model, testing 0.5.0 with a promotion threshold of 10 s.

**Symptom.** After a pause of the owner under overload, up to 10 of 117 streams ended in `stream_diverged`.

**Cause.** The former owner had streamed text that it had not logged. The host's snapshot had only the attempt's last report, whose
text the new owner ignored, so the retry resumed from an older checkpoint.

**Fix.** The last report of a simulated engine's aborted attempt extends the checkpoint.

**Tests.** tests/scheduler/test_accounting.py.
