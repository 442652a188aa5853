# A renewed self-signed certificate was not trusted

**Found by** a model, testing rolling restarts and reloads with TLS.

**Symptom.** After a self-signed certificate had been renewed with its key, `plas reload` exited with 0, but no node
could open a new connection. The next restart of a scheduler stopped its cell.

**Cause.** A reload added `ca_file` to the existing client contexts. Those then held two certificates with one subject
and key ID, and OpenSSL rejected the newer one.

**Fix.** Each content of `ca_file` gets its own client context, and a connection tries them from the newest. A first fix
replaced the context. Another model showed that gateways and engine hosts then lost the schedulers that had rejected
their new certificates.

**Cost.** A further handshake per earlier `ca_file`. [Another entry](removed-authority-stays-trusted.md) covers their expiry.

**Test.** tests/operations/test_authority_renewal.py.
