# Rolling upgrades

Each upgrade up to 0.4.0 stopped the fleet: the handshake required equal protocol versions, and the first new scheduler migrated
the store and fenced the old ones. Release 0.5.0 speaks one version, but must already contain all that the *old* side of the next
upgrade needs. The figures are from a machine that other tests shared, at a load of 25 to 110 on 32 cores.

## When the schema changes

| Option | Verdict |
|---|---|
| At the new release's start, additively | Not built. The released code would have to survive unknown columns (it has `SELECT *` and positional inserts), and would run on the new release's routines after a rollback, so a bug in those could not be rolled back |
| At the finalization | Chosen. A rollback finds an untouched store, and a backup before it is one of the old version. The new release's store code must work on both schemas |
| Only by the schedulers, when they get the map | Kept for a store that joins later. As the only way, a failing migration would stop the schedulers instead of the command, and one cell could write new formats while another still had an old scheduler |

So the command checks the nodes, migrates every store, and then publishes the map. Each protocol version has exactly one migration, which
makes the store the durable fence of old schedulers and leaves one number to raise.

## The check is not what makes it safe

An old node can start just after the check. The handshake therefore states the known fleet version beside the range, and a connection closes
instead of writing a frame to a peer below that version. This costs one comparison per frame. A range alone is not enough: a node of
release N+1 overlaps with one of N although the fleet still writes N-1.

## Resizes and recoveries during an upgrade

We first meant to refuse both. But the chart runs `plas resize` at each `helm upgrade`, and a lost disk does not wait for a finalization. They need
only that the new release can create a store with the old schema, which follows from its code working on both. Only a finalization during an open
resize is refused, because a moved program's page could reach a cell that has not got the new map yet.

## A migration under load

`experiments/online_migration.py` repeats the migration 100 times while six shards commit. No operation failed permanently, and no acknowledged
result was missing. Running procedures fail with `cache lookup failed`, and are repeated.

| Finding | Change | Result |
|---|---|---|
| A `pg_dump` holds a lock on `layout`, and all commits queued behind the migration's request for it: no call completed in 20 s | A lock timeout of 250 ms, then a pause of 2 s | Calls complete while the migration waits |
| `update_archive` read `shards` before `layout`, and deadlocked with the migration: 61 of 100 timed out | It locks `layout` first. This is a routine of the old release, so it could not have been fixed later | 0 of 100; a migration takes 81 ms at the median and 246 ms at most |

## Tests

The next release is a copy of the source with code appended to named modules and classes. Textual patches had broken whenever their lines were edited.
Our first choice of a record, `CommitRecord`, never got its new field, because the writer encodes it from a tuple. The snapshot misses such tuples too.

`tests/upgrades/test_rolling_upgrade.py` rolls two cells forward, back and forward, and finalizes them. No request is retried by a stock client, and the independent
checker of `tests/acceptance` allows no second attempt. One run each:

| Stores | Duration | Streams on mock servers | Calls on simulated engines | Failed requests, violations |
|---|---|---|---|---|
| SQLite | 77 s | 288 | 599 | 0 |
| Three members, and an external PostgreSQL | 158 s | 456 | 834 | 0 |

With the new message's gate removed, the old schedulers fail to decode their frames, streams break, and the test fails. The graceful stops needed no change.
A draining engine host waits for its owner's commit, so during an outage of the store it takes its whole drain timeout.

The snapshot in `tests/formats` finds every changed field, alternative, procedure and migration. For an addition, it only verifies that a named file
checks the fleet version. It cannot tell whether that check covers every writer, nor see a new meaning of old bytes. Before a release, roll a fleet from the real previous one.
msgspec's `omit_defaults` does not shorten an array, so an old node cannot be made to reject only the unknown fields that are set.

## Data of the releases

`experiments/released_data.py` lets a release write programs of four tenants in two cells per model: active, finished, deleted and
cancelled ones, large prompts, tool calls and stored responses. Where the release can, it also resizes, retires one of three models, gives one
call ID to several models and deletes a tenant. It takes backups, and is killed with open calls. This code then opens the data with
`plas up`, after killed starts, with separately started roles, and from each kind of backup. It repeats every request, compares usage,
continues the programs, and reads in the engines' ledgers that only the open calls ran.

| Writer | Cells | Answers compared at each step | Open calls | Stores |
|---|---|---|---|---|
| 0.1.0, 0.2.0 | 2 | 1,216 each | 12 | SQLite; three members |
| 0.3.0 | 6 | 2,816 | 24 | SQLite; three members |
| 0.4.0 | 6 | 2,848 | 24 | Three members; SQLite, with 2,040 answers and no killed starts; one PostgreSQL server, without backups and other starts |
| All four in turn | 6 | 6,496 | 24 | SQLite; three members |

The only differences were the documented ones: sequence numbers of programs with several models, and creation times and item IDs from before 0.4.0.
A response of 0.1.0 has its first `id` again, which 0.4.0 had changed. The killed starts found
[a blocked election](bugs/interrupted-timeline-switch-blocks-election.md). After its fix, one cell survived 80 kills of all members at steps of their start and promotion.

**Clients of 0.4.0.** Of that release's 238 tests of the APIs and the SDK on a running cluster, 7 fail against this code's servers. Five expect
a 400 or an older translation that is now wrong, and two send Codex's `web_search`. Of its options, settings, SDK signatures, metrics and
reply fields, only `--ignore-unlisted-cells`, `models[].cells` and `?model=` on a program's reads are gone. The changelog names each.

**With faults.** `tests/upgrades/test_faults.py` kills or pauses a further node during each restart, and while only one of two stores is migrated.
`test_forwarding_recovery.py` restores a PostgreSQL dump from before the finalization, and crashes its recovery. Neither found a defect.
