# Uploads without an API key blocked every tenant

**Found by:** a model, testing 0.3.0.

**Symptom:** 35 unfinished uploads without a key filled `gateway.buffered_bytes`, and every request
above 64 KiB got 503. One tenant could do the same with its key.

**Cause:** The key was checked after the whole body had arrived, and uploads had no share per
tenant.

**Fix:** The parser authenticates a request with a body when its headers are complete. A tenant's
other uploads count twice, as its waiting requests already do.

**Cost:** One more key lookup per request. A 401 for a request with a body closes the connection.
One tenant can upload half as much at once.

**Test:** `tests/http/test_transfers.py::test_unfinished_uploads_leave_memory_for_other_tenants`.
