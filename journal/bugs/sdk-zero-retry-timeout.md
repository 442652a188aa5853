# With `retry_timeout_s=0`, the SDK failed before it had connected

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** The first request to a healthy fleet raised `UnavailableError`.

**Cause.** The time without a connection counts as an outage, and the first check precedes the first connection.

**Fix.** A request waits at least 1 s for a connection, as it already did for a response.

**Cost.** With a lower `retry_timeout_s`, an unreachable fleet is reported after 1 s.

**Test.** `test_a_retry_timeout_of_zero_allows_the_first_connection` in tests/client/test_resubmission.py.
