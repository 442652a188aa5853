# `plas up` hung silently with a certificate that its nodes reject

**Found by.** A model, testing 0.3.0.

**Symptom.** With a certificate that lacked 127.0.0.1, or a `ca_file` that had not signed it, `plas
up` printed nothing and never exited.

**Cause.** It only loaded the files. Its children logged the failed handshakes below the level that
it forwards, and the wait for readiness was silent.

**Fix.** At the start and at each change, it performs a handshake in memory for each address by
which it reaches its nodes, and exits with 2 or rejects the change. It also says every minute what
it is still waiting for.

**Cost.** A few milliseconds per reload.

**Test.** `test_up_rejects_a_certificate_that_its_nodes_would_reject` in
tests/operations/test_reload_outcome.py.
