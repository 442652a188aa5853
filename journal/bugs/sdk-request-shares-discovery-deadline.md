# A request of a new SDK client failed with an earlier request's timeout

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** With `retry_timeout_s=10`, a request raised `UnavailableError` after 1.4 s of an outage.

**Cause.** Until a client knows the cells, its requests share one discovery, whose failure reached them all.

**Fix.** A request whose own timeout has not passed waits for another discovery until then.

**Cost.** None.

**Test.** `test_request_outlasts_the_discovery_of_an_earlier_one` in tests/client/test_outages.py.
