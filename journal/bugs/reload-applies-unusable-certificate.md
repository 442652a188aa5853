# Separately started nodes applied an unusable certificate

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** After SIGHUP with an expired or wrongly named certificate, the cell stopped serving at its next
reconnection.

**Cause.** A node checked only that the files load. Only `plas up` verified them.

**Fix.** Before a reload, each listening node repeats those checks that its certificate passed at its start: the
signature and validity period, and the node's own host.

**Cost.** A gateway knows neither the name nor the authority that its clients use, so it checks only the validity period.

**Test.** `tests/operations/test_certificate_check.py`.
