# A node trusted a removed authority until its restart

**Found by** a model, reviewing 0.4.0 before its release.

**Symptom.** After an authority had left `ca_file` and the nodes had reloaded, they still connected to a peer with one of
its certificates.

**Cause.** A node kept a client context for every `ca_file` that it had loaded, because dropping them at once
[cut it off](renewal-keeps-old-authority.md) from peers that had rejected their new certificates.

**Fix.** A reload that only removes authorities drops the earlier contexts at once. After one that replaces them, the node
tries a handshake each second with every address at which it has had a peer. It drops the contexts once each address has
passed under the new authorities, or has failed 60 times in a row under all of them. A reload also builds one client
context for the process, not several for each link.

**Cost.** Those handshakes. A peer that keeps its old certificate keeps a replaced authority trusted, and is named in a
warning. Open connections are not verified again.

**Test.** tests/operations/test_authority_renewal.py. Its former expected failure required that a replacement end the trust
at once, which contradicted the test for peers that have not renewed; it now waits for the expiry. On real processes, a
fleet still reconnected 80 s after a renewal that its schedulers had rejected. After a valid one, a listener with the
old certificate at a scheduler's address failed all 188 handshakes, in one run with each store.
