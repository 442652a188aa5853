# Explicit programs in a session

## Problem

A platform that names each turn of a conversation with `X-Program-Id` had its turns hashed over all shards. A shard has its own
engines, so most turns recomputed their whole history. The gateway ignored a session header beside a program ID.

The slot cannot simply follow the header. A read, a finish, a deletion or a retry can lack it or have another one, and a program
of a released version is in the slot of its ID. Such a request would get 404, run a call twice, or restart the program's service.

## Design

The slot of the program's ID decides, once. A first call with a session makes that shard commit a *forwarding record*, unless the
program exists there. The program is then stored under `ID \x1e HASH`, whose slot is the session's. No release has accepted that
character in an ID, so no stored key changes its slot, and no client can name the stored ID.

- **The record is a tombstone** whose state is the hash. Resizes, backups, a tenant's deletion and retention already treat
  tombstones correctly, and an inferred session of the same name starts a successor, as after a deletion. An earlier prototype
  let that session join the explicit program.
- **The gateway follows it** in `Owners`, for every kind of request. Above that layer, and in response IDs, only the client's ID exists.
- **A request with the header guesses.** If it continues a call, or is no submission, it goes to the stored ID first, and cannot
  create a program there. A program exists under that ID only after its record was committed, so a hit needs no confirmation.
- **In an outage,** a request with the header goes first to whichever of the two shards is available.
- **Late changes** are checked at the record too, because only that shard knows that a resubmission has got 404.
- **The cache.** A new program inherits the engines of the session's last result. The first program to do so consumes the hint, so
  subagents that start together are placed by their prefixes. A finish counts as the end of a turn: the contexts are released
  only while few programs have successors.

| Request | Sequential commits before it is served |
|---|---|
| A follow-up or a read with the header | 0 |
| A first call, or any request without the header | 1 |
| A follow-up with another session | 2 |
| A first chat completion with a history | 3, of which 1 is the usual `base_unknown` |

## Result

Claude Code traces at load 0.20 on 16 `tiered-cache` engines in 8 shards, 4 periods, seed 71, with program IDs and `finish`. The
simulator is deterministic, and omits the extra commits.

| | Short p99 | Prefill over the minimum |
|---|---|---|
| Before | 13.6 | 1.35 |
| With sessions | 2.18 | 1.03 |

## Options

| Option | Why not |
|---|---|
| The session is part of the program's name | A request without the header names another program, and runs its call again |
| Search every shard on a miss | Each new program would need all cells |
| Keep the slot, and borrow the session's engine | Every shard would share every engine, which the progress bound pays for |
| Always ask the slot of the ID first | One more commit in every call, and two cells for every follow-up |
| A cache of records in the gateway | It saves a commit only for requests without the header. After a restore, a cached record could create a program that has none |
| Expire the record with its program | The shards would need to agree on that. A deleted program's tombstone stays for the same reason: its ID must not run again |

Wrong guess: that every tombstone is empty. Those of 0.4.0 hold hashes of call IDs, which the first version decoded as a session's hash.
The state now has the separator too, and so a length that no list of those hashes has.

A rejected program keeps its record, so its retry goes to the first session's shard whatever its header.

## After a restore

A hit needs no confirmation only while no record is lost. Cells are backed up at different times, so any restore can lose one. A request without
the header then started a second program of that ID, and a deletion got 404. `plas recover` therefore rebuilds the records: it lists the
keys of every store, and adds the missing records to the held stores before it releases the first one.

- **Live programs.** They were only in the logs of stores that keep serving. A program with a stored ID now gets an empty row in its first
  commit, as a reloaded program does. Replaying a log that its owner trims meanwhile would have needed a third kind of log read.
- **Requests on their way.** One can have read its record before the loss, and start its program after the scan; a batch program can wait for
  minutes. It carries the gateway's map version, and a shard that knows a later recovery answers 503. The command fences the intact owners before the scan,
  so that none lacks that map. It spares a fleet without any stored ID the takeovers, which leaves a window of one heartbeat for the first such program.
- **Intact stores** also get records, for the programs of the held ones. A second restore can bring back a program whose record the first recovery
  had no reason to rebuild. One of the first 36 seeds of `--session-recovery` found that: a retry without the header ran again.
- **An ID that is taken** keeps its row. That needs an undone restore, and a client that changed its header between the two histories.

The first remedy was a permanent flag in the slot map, after which no request guessed. It kept new calls single, but retries without the header still
ran twice, and every later request of such a program needed two cells.

## Sessions and programs share their names

A session's first program has the session's ID, which the gateway returns as `X-Program-Id` for use in later requests. A request that
echoes it is byte for byte that of an unrelated client of the tenant with the same name, so no rule can tell the two apart. Separate
namespaces would need another ID for that program. Clients that follow the manual of 0.5.0 read, finish and delete it under the session's
ID, and a deletion would then miss its text. The other order is separable, and is separated: a session does not join an explicit program.
