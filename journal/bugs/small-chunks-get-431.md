# An upload in small chunks got 431

**Found by** a model, reading 0.4.0 before its release.

**Symptom.** A body of 100 KB in chunks of one byte was rejected with `head_too_large`.

**Cause.** Chunk framing could only equal the body's size, and the excess counted as headers. A chunk needs five bytes.

**Fix.** Each chunk may have at least those five bytes.

**Cost.** One addition per chunk.

**Test.** tests/http/test_server.py.
