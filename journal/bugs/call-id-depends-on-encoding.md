# A call ID ran again in another JSON encoding, or with another cache key in a session

Found by a model, testing 0.5.0.

**Symptom.** Three encodings of one chat request ran three times under one `Idempotency-Key`. From a session's second turn on, a repeat
with another `prompt_cache_key` ran again.

**Cause.** The root was a hash of the opening's bytes. The key of the call index had the cache key in sessions too.

**Fix.** From fleet version 6 on, the root is a hash of the canonical opening, and a session's key omits the cache key.
[canonical-call-keys.md](../canonical-call-keys.md) has the design, and how calls of earlier versions stay findable.

**Cost.** In an upgraded fleet, one more lookup for a call with an ID whose opening is not canonical and that has no tag or session.

**Tests.** tests/gateway/test_repeat_forms.py, test_former_roots.py and tests/scheduler/test_root_versions.py.
