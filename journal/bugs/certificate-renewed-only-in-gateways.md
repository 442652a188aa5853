# A reload renewed only the gateways' certificate

**Found by** a model, testing reloads of 0.4.0 before its release.

**How it showed.** The certificate was replaced before its expiry, and `plas reload` exited with 0. Once the former one
had expired, a restarted gateway answered 503 for every call, and no new connection to PostgreSQL opened.

**Cause.** The listeners of schedulers and stores kept the TLS context of their start, and a member copied the files for
PostgreSQL once.

**Fix.** A process tracks the contexts of all its credentials, and each reload loads the files into them. Stores now handle
SIGHUP for that, so `plas reload` waits for them too. A member also renews its copy, and signals PostgreSQL.

**Cost.** A running node trusts a replaced authority beside the new one
[until its peers have renewed](removed-authority-stays-trusted.md).

**Test.** `tests/operations/test_certificate_renewal.py`.
