# A capital letter in `host` blocked failovers

**Found by** a model, testing 0.3.0.

**Symptom.** A member whose `host` had a capital letter took the leader key, and was never promoted.

**Cause.** Patroni writes the host into `primary_conninfo` in lower case, so no peer seemed to follow that member.

**Fix.** Hosts are compared in lower case.

**Cost.** None.

**Test.** `test_upstream_is_found_although_patroni_writes_its_host_in_lower_case` in `tests/store/test_election.py`.
