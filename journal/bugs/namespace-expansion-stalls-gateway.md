# A small body expanded to 32 MB without pacing

**Found by** a model, reviewing 0.4.0 before its release.

**Symptom.** A Responses namespace had 1,000 functions and a name of 8,000 four-byte characters. With that body of
134 KB on 32 connections, one tenant delayed another's calls by up to 8.6 s.

**Cause.** The limit on expanded namespace names counted characters, and allowed 8 Mi of them whatever the body's size.
Pacing counts only the body.

**Fix.** The limit counts encoded bytes: 64 per tool, and a further 256 KiB in total. The other tenant's slowest call
then took 0.4 s.

**Cost.** The repeat of an earlier release's call above that limit gets 400.

**Test.** `test_namespace_name_that_expands_beyond_its_limit_is_rejected` in tests/gateway/test_request_costs.py.
