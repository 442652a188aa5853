# Migrations, rollbacks and backups

## Migrations

Release 0.1.0 rejected any schema version but its own, and resizing needs other primary keys.

| Option | Verdict |
|---|---|
| A migration library | Not built. Those that we know send a transaction statement by statement, so a paused scheduler would hold exclusive locks |
| A current schema beside the migrations | Not built: two definitions can differ. A new store runs every migration |
| Numbered scripts, each sent as one message | Chosen. The routines are dropped and created again, so they stay in one readable file |

`archived_prompts` had no shard, and SQL cannot compute a key's XXH3 hash. Migration 7 therefore excludes the old
schedulers, an idempotent Python step fills the column, and migration 8 changes the key.

A running old scheduler is excluded twice. Each write states its schema version, and each migration raises every
epoch, which fences a call that was already waiting for a lock.

The PostgreSQL fixture is a dump of a server whose cluster was killed, because a data directory is tied to one major
version. Three real members were checked once by hand: release 0.1.0 with etcd 3.4.16 was killed with an open call, and
this code with etcd 3.5.16 served the old result 7.4 s after its start and completed that call.

## A stop that lasts

After a rollback the scheduler exited, was restarted, and ran an acknowledged call again.

| Where the stop is recorded | Verdict |
|---|---|
| An exit code that the supervisor does not restart | Not built: another scheduler takes over, and systemd has its own rules |
| A file beside the scheduler | Not built: schedulers have no disk |
| The store itself | Chosen |

Checking commits alone is not enough. If a peer acquires the shard first, the owner is merely fenced. Every scheduler
therefore remembers the highest epoch and commit number of every shard, and compares each heartbeat and acquisition.
The stop raises the epochs above those, because gateways ignore an owner with a lower one. A rollback while no scheduler
runs cannot be told from a restore.

## Backups without deleted text

A copy of the files holds deleted results in free pages, dead rows and the WAL. `VACUUM INTO` and `pg_dump` leave those
out, but the log still has 20 minutes of prompts and partial output.

| Option for the log | Verdict |
|---|---|
| Wait until it is trimmed | Not built: up to 20 minutes, during which other programs are deleted |
| Keep only what live programs refer to | Not built: a forgotten kind of reference would give an engine the wrong prompt |
| Erase what deleted programs refer to | Chosen first: a mistake can leak text, but loses none. [One did](copies-and-upgrades.md#backups) |

A test with a resize found two further copies of a moved program's text, in the source's log and in the commit that
imported it. The backup now erases programs that the slot map puts elsewhere, and imports record their prompts.

A PostgreSQL backup is loaded into a new database at once, so it remains a data directory, and is known to load. It
reads the primary and postpones the truncation of its log meanwhile. Its duration on a large store was not measured.
