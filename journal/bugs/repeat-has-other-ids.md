# A repeat got other response and tool call IDs

Found by a model, testing 0.5.0.

**Symptom.** A repeat that echoed the returned `X-Program-Id` got another response `id` and untagged tool call IDs. After an upgrade from
0.4.0, a repeat got Kimi's long tool call ID with a tag, and a follow-up with an `item_reference` to it ran again.

**Cause.** The gateway derived the form of the IDs from the repeat and from its own release, not from the stored call. A reference to
such a tool call now named its program, which skipped the search under the root of release 0.4.0.

**Fix.** If the stored call is from before 0.5.0, or differs in whether its program was inferred, the shard returns the call's hashes
instead of joining the request. They tell the gateway how the first reply was rendered. A reference to such an ID no longer skips the search.

**Cost.** One more commit for those repeats.

**Tests.** tests/gateway/test_repeat_forms.py and test_former_roots.py.
