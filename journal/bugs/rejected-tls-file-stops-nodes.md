# A rejected TLS file stopped nodes at their next new link

**Found by.** A model, testing 0.5.0.

**Symptom.** After a reload had rejected a key, the failure of one cell's scheduler ended healthy nodes with `ConfigError`.

**Cause.** Each new link read the TLS files again. It therefore also forgot a replaced authority that peers still needed.

**Fix.** A process has one TLS state, which only an accepted reload changes. libpq reads its authorities at each connection, so a
scheduler gives it a copy of that state in an anonymous file.

**Cost.** None.

**Test.** tests/operations/test_authority_renewal.py.
