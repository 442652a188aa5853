# A few requests with a slow start restarted a healthy server's calls

**Found by.** A model, testing the changes since 0.5.0.

**Symptom.** Four short requests each waited 3 s for their grammar. All four long calls of their server ran again on an equal one.

**Cause.** The calibration took an unstreamed request's whole duration for steps, and that prediction alone moved running calls.

**Fix.** A request with a slot moves only if the time between tokens confirms the prediction. See [the decision](../server-evidence.md).

**Cost.** A move can wait for a canary. Calls with a slot stay on a slow server that has no load reports, no stream and no free slot, or
that sends a stream in one chunk. Delayed requests can still make new calls prefer other servers, until later samples correct the fit.

**Test.** tests/engine/test_server_estimates.py.
