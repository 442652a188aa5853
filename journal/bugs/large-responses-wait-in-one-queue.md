# A host's large responses waited in one queue

Found by a model, testing the unreleased 0.6.0.

**Symptom.** A result of 800 KB waited 40 s behind another tenant's 120 results of 16 MB, and 30 s behind those of a server on a link of 100 Mbit/s.

**Cause.** A host reads 6 large responses at a time, and took them in the order of their arrival.

**Fix.** Each pair of a server and a tenant has a queue. A free turn goes to a tenant, and then to a server, that has none. The waits are
now at most 11 s, of which the mock server's own share was not measured, and 3 s.

**Cost.** Each turn sorts the queues that have a waiting response.

**Tests.** `tests/engine/test_large_responses.py`.
