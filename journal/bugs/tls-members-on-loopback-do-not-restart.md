# With TLS, members on 127.0.0.1 elected no primary after a restart

**Found by** a model, testing `plas up --store postgres` with the documented certificate. 0.3.0 has the bug too.

**Symptom.** The first start served. After the next one, no member became the primary.

**Cause.** Patroni connects to a server on 127.0.0.1 as `localhost`, which the certificate did not name, so all its local
queries failed. A restarted standby could not read its timeline, and never followed the candidate.

**Fix.** On that address, Patroni verifies the certificate's authority but not its name. Such members share one machine.
Schedulers and supervisors still verify both.

**Cost.** None.

**Test.** `test_members_restart_with_a_certificate_for_only_their_address` in `tests/store/test_member_environments.py`.
