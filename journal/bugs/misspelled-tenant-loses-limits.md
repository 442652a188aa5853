# A misspelled tenant name removed that tenant's limits

**Found by.** A model, testing 0.3.0.

**Symptom.** A file with a typo in `[tenants.NAME]` was applied, with only a warning in the
gateway's log.

**Cause.** Nothing required a table to name a tenant that has a key.

**Fix.** With API keys, a reload of any node and a start of `plas up` reject a table that is new and
whose tenant has no key. A table that was there before stays valid, so that it cannot block the
removal of a key. A separately started node has no earlier file to compare, and still only warns at
its start.

**Cost.** A tenant's table can no longer be added before its first key.

**Test.** `test_misspelled_tenant_is_rejected_but_the_last_key_of_a_tenant_can_be_removed` in
tests/operations/test_reload_outcome.py.
