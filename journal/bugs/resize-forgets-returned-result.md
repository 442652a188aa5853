# A resize forgot the results that still waited for their clients

**Found by** a model, testing 0.6.0 before its release.

**Symptom.** Large results without an ID waited behind a slow client. After a resize and their gateway's crash, 8 of 12 retries ran again.

**Cause.** A shard knew of a returned result only by its delivery, and an export carries only abandonments.

**Fix.** Before an export, the shard abandons each returned result and redirects its request, which then reaches the program's next shard.

**Cost.** One more transfer of each such result.

**Tests.** `test_export_keeps_a_returned_result_for_a_retry` (tests/scheduler/test_probed_retries.py).
