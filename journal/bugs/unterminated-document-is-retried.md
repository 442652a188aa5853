# A complete response without its last chunk failed

**Found by** a model, testing the code for 0.4.0.

**Symptom.** An unstreamed response in chunked encoding without the last, empty chunk ran three times and failed.

**Cause.** The connection reported a truncated body before the buffered document was parsed.

**Fix.** Such a body counts if it is a complete JSON document with a finish reason.

**Cost.** None.

**Tests.** tests/engine/test_connection.py.
