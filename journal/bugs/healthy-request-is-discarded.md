# Healthy long requests were discarded with a hung one

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Unstreamed requests with a `max_tokens` ran again after 600 s if another request hung, or if `/metrics`
showed one of several replicas.

**Cause.** The metrics confirmed requests only if they counted all of them.

**Fix.** A request with a `max_tokens` is discarded early only if the server has reported no work at all for 600 s. Metrics
whose token counter falls, or omits the adapter's own test request, show only one replica and are no such report.
If vLLM counts too few requests, the deficit is attributed to those sent since the last complete count, at most 5 s
earlier. The others stay confirmed while those explain it.

**Cost.** A hung request on a busy server again gets four times the duration of its `max_tokens`. The metrics are read
every 5 s instead of 30 s. Counts name no request, so a healthy one without `max_tokens` still runs again if it was sent
within 5 s of a missing one, if another one vanishes after it was counted, or if no complete metrics exist. Keeping it
would keep a hung one for hours. Its retry gets four times the timeout. Removing the early timeout was tried: that case then
passed, and 11 tests of hung requests failed.

**Tests.** tests/engine/test_server_progress.py, with an expected failure for the open case.
