# The deletion of a misspelled tenant succeeded

**Found by** a model, testing 0.5.0.

**Symptom.** `DELETE /v1/tenants/NAME` gave 200 for a misspelled name, and for a tenant whose key was still valid.

**Cause.** Nothing was checked beyond the sweep of the shards.

**Fix.** A tenant without keys, programs and usage gets 404. With a valid key the status stays 200, because operators also clear the data of a tenant that stays,
and the response has `has_api_key`.

**Cost.** The repeated deletion of a tenant whose calls never ran gets 404.

**Test.** `test_deletion_reports_an_unknown_tenant_and_a_remaining_key` (tests/models/test_tenant_deletion.py).
