# Tenants whose names contain `~plas-` shared their call IDs

**Found by:** a model, testing 0.3.0.

**Symptom:** With the tenants `team~plas-a` and `team~plas-b`, the second one's call got 404, with
the first one's program ID.

**Cause:** `get_root` cut a program's key at the first separator, also within the tenant's name.

**Fix:** It cuts only the program ID. For such a tenant, a lookup also reads the earlier key, and
ignores rows of other tenants.

**Cost:** Twice the index reads, for such tenants only.

**Test:** `tests/scheduler/test_tenant_call_keys.py`.
