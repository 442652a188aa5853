# A pretty-printed body sent packed tool call IDs to the server

**Found by:** a model, testing 0.3.0.

**Symptom:** With Jackson's `"id" : "..."`, the server got `P-...run:0` instead of its own
`functions.run:0`.

**Cause:** The pattern that restores IDs allowed only one space, after the colon.

**Fix:** It allows any whitespace around the colon.

**Cost:** None.

**Test:**
`tests/gateway/test_call_identity.py::test_server_gets_its_own_ids_from_a_pretty_printed_body`.
