# Tenants shared vLLM's media cache

**Found by** a model, reviewing 0.3.0.

**Symptom.** A content part could name the `uuid` of another tenant's image, and get that image from the cache.

**Cause.** vLLM caches media under the client's `uuid`, and `cache_salt` is no part of that key.

**Fix.** With API keys, the adapter replaces each `uuid` by its hash under the tenant's salt. A part with a `uuid`
also counts as media in the bound of the prompt's tokens.

**Cost.** The adapter decodes the messages of a prompt that has such a part.

**Test.** `test_tenants_share_no_media_uuid` (tests/engine/test_requests.py).
