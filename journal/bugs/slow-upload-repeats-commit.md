# A commit with a long upload was repeated without end

Found by a model, testing operations through a throttling proxy.

**Symptom.** At 50 Mbit/s to a SQLite store, one call with a 22 MB image stopped the cell on both schedulers.

**Cause.** The client closed its connection after 2 s without a reply, but its pings queued behind the commit. The repetition was as
large. Heartbeats queued there too, so the lease expired, and the next owner got the same request. On PostgreSQL, the fixed timeout of
60 s and a server's `statement_timeout` had the same effect on a commit; the former also on a takeover, and the latter on a migration.

**Fix.** The SQLite server pings every client whose bytes arrive. Arriving replies already counted as progress. The lease has its own
connection. On PostgreSQL, the timeout of a commit or an acquisition doubles each time it expires, until a success, and sessions turn
`statement_timeout` off.

**Open.** A server's `transaction_timeout` (PostgreSQL 17) still applies.

**Cost.** One more connection per scheduler, and up to 12 more pings per second from the SQLite server.

**Test.** tests/store/test_slow_transfers.py.
