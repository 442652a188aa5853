# The open requests of a removed key continued

**Found by.** A model, testing 0.5.0.

**Symptom.** Long polls of a removed key returned later results for up to an hour. Batch requests that were in flight at the
reload ran after their tenant's deletion.

**Cause.** A request was authorized once. A reload ended only confirmed waits for admission, of tenants without any key.

**Fix.** A request records the digest of its key. A reload ends every operation and task whose key no longer maps to its
tenant. Only the response to the request's own admitted call continues, so a rotation breaks no stream.

**Cost.** A submission that is in flight at the reload gets 401, although its shard can have admitted it.

**Test.** tests/gateway/test_revoked_keys.py.
