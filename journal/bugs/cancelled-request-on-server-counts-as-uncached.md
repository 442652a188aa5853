# A cancelled request on a real server counted as uncached

**Found by:** a model, testing 0.3.0.

**Symptom:** `/v1/usage` counted all 50,000 prompt tokens of a cancelled follow-up as uncached.

**Cause:** A server reports `cached_tokens` only in its last chunk.

**Fix:** Progress reports carry the estimate of the adapter's cache model, which already sets the
request's service. A call that ends without the server's figure gets that estimate.

**Not fixable:** `service_us` in `/v1/usage` omits what a lost engine had not reported. Only that
engine knew it. The attempt's ceiling bounds it, and the program's service includes the ceiling, but
on a real server it assumes a whole context of output, so billing it would be further off.

**Cost:** One integer per progress report.

**Test:** `tests/engine/test_cancelled_usage.py`, `tests/scheduler/test_usage.py`.
