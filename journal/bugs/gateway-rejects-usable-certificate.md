# A gateway rejected a certificate that its clients accept

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** After a renewal by another authority, or without the listening address, a gateway rejected every
reload until its restart, so a revoked key still got 200.

**Cause.** It required the signature of `ca_file` and the listening address whenever its initial certificate had them.

**Fix.** A gateway checks only that the files load, and the validity period.

**Cost.** A separately started gateway applies a wrongly named certificate. Another reload replaces it.

**Test.** `tests/operations/test_certificate_check.py`.
