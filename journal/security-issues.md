# Why the known issues of security and deleted text stay

| Entry | Kind | Evidence |
|---|---|---|
| Text in the log for 2 minutes | Narrowed | It was [20 minutes](bugs/deleted-program-text-stays-in-log.md). Each purge archives every live prompt, so one per deletion would rewrite the shard each time. A shorter interval was not measured |
| `null` under `--reuse-values` | Proof | The chart gets [the same input](bugs/chart-changes-values.md) as without that entry |
| Rotation of `secret`, quotas | Not built | Each is a new feature |
| A shared KV store | Not tried | plas has no connection to that store |
| A reference to another program's deleted response | Narrowed | [Fixed within a program](bugs/reference-to-deleted-response-resolves.md). Across programs, each turn would have to read all of its references |
| Results of a lost row | Not tried | [Only that row](bugs/lost-program-stops-retention.md) names them. A sweep would need an index of results by program |
| Text that 0.5.0 has left | Not tried | [Nothing refers to](bugs/readded-cell-keeps-rows.md) those results, so it needs the same sweep |
| Memory | Not tried | Python and the libraries copy and free immutable buffers without clearing them |
| A linked store after an interrupted shrink | Failed attempt | A marker file [deleted another cluster's store](bugs/linked-store-is-not-deleted.md) |
| Tombstones | Proof | [P1 needs them](bugs/tombstones-never-expire.md). They hold IDs and hashes, and no text |
