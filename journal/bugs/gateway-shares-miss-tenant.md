# Some uploads and tasks counted for no tenant

**Found by.** A model, testing 0.5.0.

**Symptom.** One tenant's slow SDK uploads, or its 2,100 reads of stored responses, gave other tenants 503.

**Cause.** Incomplete frames, and bodies that waited behind another request, counted only in the buffer's total. The router
counted a task before its coroutine had authenticated the request.

**Fix.** `HttpServer.add_buffered_bytes` charges the tenant until a body is handled. The router identifies the tenant first.

**Cost.** One more hash of the key for a request that starts a task.

**Test.** tests/http/test_transfers.py, tests/gateway/test_task_shares.py.
