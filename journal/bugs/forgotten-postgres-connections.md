# Idle PostgreSQL connections that a firewall had forgotten stalled shards for minutes

Found by a model, testing 0.3.0 behind a proxy with an idle timeout.

**Symptom.** After a quiet period, the calls of a burst took 121 s and more. No shard moved.

**Cause.** The pool is a stack, whose lower connections only a burst uses. Each dead one cost the 60 s of an
operation's timeout, while heartbeats went on over a live one.

**Fix.** The pool closes a connection that has been idle for 5 s.

**Cost.** A burst after a quiet period opens its connections again.

**Test.** `test_connection_that_a_firewall_can_have_forgotten_is_not_used` in tests/store/test_postgres_proofs.py.
