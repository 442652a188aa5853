# Unread responses had no limit under TLS

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** 300 clients that did not read took 2.9 GiB of a gateway, and outlasted `transfer_timeout_s`.

**Cause.** A TLS transport passes a whole write to its TCP transport, and neither counts that buffer nor pauses.

**Fix.** A large HTTP response is written in pieces of 128 KiB until the transport pauses. The rest counts as unsent.
At first the frames of an SDK connection were exempt, and so escaped both `gateway.unsent_bytes` and the connection's own
limit. They now take the same path.

**Cost.** Copies of large TLS responses. Up to about 1 MB per blocked connection remains uncounted.

**Test.** tests/http/test_tls_output.py.
