# Healthy long requests were discarded with a hung one

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Unstreamed requests with a `max_tokens` ran again after 600 s if another request hung, or if `/metrics`
showed one of several replicas.

**Cause.** The metrics confirmed requests only if they counted all of them.

**Fix.** A request with a `max_tokens` is discarded early only if the server has reported no work at all for 600 s.

**Cost.** A hung request on a busy server again gets four times the duration of its `max_tokens`. Counts name no
request, so two cases stay open: a healthy request without `max_tokens` beside a missing one, and any request whose URL
shows the metrics of an idle replica. Their retries get four times the timeout.

**Tests.** tests/engine/test_server_progress.py, with expected failures for the open cases.
