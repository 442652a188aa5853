# Servers discarded responses that their host had not read

**Found by** a model, testing 0.6.0 before its release.

**Symptom.** Without a fault, 480 calls with results of 16 MB had 1,455 runs on https servers, and 256 had 388.

**Cause.** A host left all but six large responses unread, without a deadline. uvicorn takes a buffered response for complete, closes
the connection after its keep-alive timeout, and discards the rest after 30 s of TLS shutdown. A proxy's send timeout has the same effect.

**Fix.** After 2 s, the host copies the socket's bytes to an unnamed file, and later parses them from there. That needs no decryption or
decoding, so it keeps up with the servers. Such a connection is not reused, because its server's keep-alive timeout has run meanwhile.
The 480 calls then had 480 runs.

**Cost.** The size of each waiting response in `$TMPDIR`, up to 32 MiB, and a file descriptor. If that disk is full, the rest waits in
the server as before.

**Tests.** `test_waiting_response_survives_the_send_timeout_of_its_server` and the property test after it (tests/engine/test_large_responses.py).
