# Proving replication on an external PostgreSQL

**Problem.** A returned COMMIT was taken as proof of a standby's flush. It is none in two cases. A backend waits only once the checkpointer
has applied `synchronous_standby_names`, and a fast checkpoint delays that: 263 commits were acknowledged in 5 s without any standby. And
under `*`, which Patroni's strict mode sets when it has no standby, `pg_receivewal` ends the wait.

| Option | Result |
|---|---|
| Refuse writes until a checkpoint has begun after the reload | Needs no privilege, but stalls a cell for minutes after every reload |
| Check the standbys only until such a checkpoint, and refuse `*` without a standby | Two special cases, and an archiver still overtakes a slow standby under `ANY 1 (db2, barman)` |
| After every write, compare the standbys' `flush_lsn` with the write's LSN | Chosen. One rule, with no state and no further round trip |

A standby is a physical client that reports a replay position and is not in `plas.read_replicas`, so an archiver needs no declaration here.
A setting that names only archivers is honored, unless the URL has several hosts or a standby is attached.

**Cost.** One query of `pg_stat_get_wal_senders` per write, which was not measured. The replicated store skips the check: its setting is never empty, and names only members.

**Without `pg_monitor`** the primary shows no flush position. Refusing such a role stopped set-ups that 0.4.0 served. A standby tells any role its own
position, so the client's monitors poll the URL's other hosts while a write waits. That is not the only mechanism, because a URL with one name for a
floating primary lists no standby; only that case still needs the privilege. A standby's current timeline is not visible either, so the primary must
also have enough standbys attached. Client names alone would not do: they show neither an undeclared archiver nor a checkpointer that lags.

## Dumps

`TRUNCATE` ignores snapshots, and `dump_guard` fails the dumps that it would cut short. A role that does not own that table now alters it through a
`SECURITY DEFINER` function. If an event trigger rejects the statement, the segment is emptied by `DELETE`, and then by `VACUUM (TRUNCATE)`, which waits for every
snapshot. The ring of segments works as before. Enabling autovacuum instead would also have vacuumed segments after each purge of deleted text, just before their truncation.
