# A renewed self-signed certificate was not trusted

**Found by** a model, testing rolling restarts and reloads with TLS.

**Symptom.** After a self-signed certificate had been renewed with its key, `plas reload` exited with 0, but no node
could open a new connection. The next restart of a scheduler stopped its cell. An authority that had left `ca_file` also
stayed trusted.

**Cause.** A reload added `ca_file` to the existing client contexts. Those then held two certificates with one subject
and key ID, and OpenSSL rejected the newer one.

**Fix.** A reload replaces the client context.

**Cost.** Until every node has been reloaded, new connections need both authorities in `ca_file`. Open ones are not
affected.

**Test.** tests/operations/test_authority_renewal.py.
