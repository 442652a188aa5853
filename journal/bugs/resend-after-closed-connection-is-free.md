# A resend after a closed connection was not charged

**Found by** a model, testing 0.3.0.

**Symptom.** A server closed a reused connection after it had worked on a completion. The request
ran again, and the program paid for one run.

**Cause.** The connection pool took the close for the end of an idle connection, and resent the
request itself.

**Fix.** Only idempotent requests reuse a connection. A completion whose connection closes fails
with unknown work, and is charged its bound.

**Cost.** Each completion needs a TCP and a TLS handshake.

**Test.** tests/engine/test_connection.py.
