# A gateway's crash ended an HTTP/1.0 stream without an error

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** Behind nginx with its default upstream protocol, the `openai` SDK returned 116 of 1,600 characters of a chat
stream after a SIGKILL of the gateway, and raised nothing.

**Cause.** An HTTP/1.0 stream ends with its connection, which the kernel closes in order for a dead process.

**Fix.** From the start of such a stream to its end, `SO_LINGER` makes every close a reset.

**Cost.** One system call per such stream, and one per response that ends its connection.

**Limit.** A crash after the stream's last write still closes in order, even if a slow reader has left output in the gateway.

**Open.** Under TLS, nginx takes the reset for a clean end, as a model found. Only a rejection of such streams would prevent
that. It was not built, because it would stop every stream of such a deployment at its upgrade.

**Test.** tests/http/test_unchunked_streams.py, with an expected failure for TLS.
