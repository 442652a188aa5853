# A large tenant's deletion never ended

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** With about half a million deleted or expired programs in a shard, `DELETE /v1/tenants/{tenant}` kept
answering 202, and deleted nothing more.

**Cause.** Each request listed the keys from the first one, and spent its 20 s on tombstones.

**Fix.** The shard remembers up to which key a tenant has only tombstones, and a listing skips them. Any commit that can
store another row of that tenant discards that key.

**Cost.** A takeover, a resize or a new call of the tenant restarts the scan.

**Test.** `tests/scheduler/test_tenant_listing.py`.
