# Java's HTTP client got 404 for large requests

**Found by:** a model, testing with Java 17's `HttpClient`.

**Symptom:** 10 to 20% of requests of 100 to 600 KB with `Upgrade: h2c` got 404 `route_not_found`
for the path ''.

**Cause:** Such a request is parsed again without its upgrade. The first parse had left
`missing_body_bytes` set, so the rebuilt head was taken for body bytes.

**Fix:** The second parse starts without that count.

**Cost:** None.

**Test:**
`tests/http/test_transfers.py::test_large_body_of_a_declined_upgrade_is_not_taken_for_its_head`.
