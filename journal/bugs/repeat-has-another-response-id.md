# The repeat of a Responses call can have another `id`

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** The repeat of a call of 0.1.0 has the same output under another `id`. So can a repeat after a change of
`secret`, and that of a call from before 0.4.0 whose input defines tools, as `tool_search` does.

**Cause.** The ID is not stored: a gateway encodes it from each request. Its format changed after 0.1.0, 0.4.0 added
`has_input_tools`, and its digests of the tools and instructions are keyed with `secret`.

**Fix.** From 0.5.0 on, a call stores its ID. For an earlier call, the gateway encodes the ID as the call's release did.
The digests under a former `secret` cannot be recomputed.

**Tests.** tests/store/test_upgraded_translations.py and tests/gateway/test_request_hash.py.
