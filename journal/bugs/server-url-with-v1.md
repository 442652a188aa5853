# `plas up` never learned the model of a URL that ends with /v1

**Found by.** A model, testing 0.3.0.

**Symptom.** The server was enrolled, but a second model, or another name for the first, got 404 for
ever.

**Cause.** The launcher's probe differed from an engine host's client. It requested `/v1/v1/models`,
and it trusted only certifi's authorities, not those of the system or of `SSL_CERT_FILE`.

**Fix.** The probe strips the suffix and uses the default TLS context, as the engine host does.

**Cost.** None.

**Test.** `test_server_urls_can_end_with_v1` and
`test_probe_trusts_the_authorities_that_an_engine_host_trusts` in tests/models/test_real_servers.py.
