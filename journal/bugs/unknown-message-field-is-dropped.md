# An unknown field of a native message was dropped

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** `{"role": "user", "text": "..."}` got 200, and the server got a message without
content.

**Cause.** Only the top level of the body rejected unknown fields.

**Fix.** A new call gets 400 if a message, tool call or function has an unknown field with a value.
Empty values and the metadata that SDKs echo are accepted. The resubmission of an admitted call
still gets its result.

**Cost.** The body is scanned once more. The 400 needs the program's shard. A program that keeps its
own fields in messages must remove them.

**Test.** tests/gateway/test_new_call_checks.py.
