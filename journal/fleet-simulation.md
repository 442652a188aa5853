# Simulating whole fleets

The seeded simulation drove the shard with its own copy of a gateway's routing. It ran no inferred program, retention
or backup, and the faults of 0.2.0 were in exactly those.

## Options

1. **Extend its client.** That would copy the gateway's choice of programs and its fallbacks, and test the copy. Every
   change of the protocol would also change the checks. Not built.
2. **Run the processes on a virtual event loop.** Chosen. Each starts from the command line that `plas up` plans, with
   in-memory TCP and SQLite files. The fleet advances whenever a backup opens a database. A seed costs 2 to 3 s of CPU
   time. The checks needed no change when the call ID index and the new backups replaced their mechanisms.

The older simulation stays, because it loses and reorders single messages and checks P3 at every step.

## What it catches

On 0.2.0's code, 29 of 30 seeds failed: a resubmitted generated ID got 422 after a deletion, and a resubmitted response got
400 after `finish`. With explicit programs only, one of 60 seeds restored a backup that answered 404.

| Planted defect | First workload | With odd seeds' races |
|---|---|---|
| Retention ignores commits in flight | 0 of 45 seeds | 4 of 32 |
| Retention runs during a resize | 1 of 45 | 16 of 32 |

The first workload had a disk latency of 1 ms, and read nothing just after `finish`. Odd seeds now have commits of about
0.3 s, a retention of 2 s, and clients that return as their programs expire. Only the combination was measured. The first
defect deletes a program that has just been finished. The second leaves the text of a half-imported program behind.

It also found a stable slow state. After a store failure, repeated commits were out of order, each new commit overtook
them and was repeated too, and a busy scheduler never recovered: replies took 10 s for 200 s after the last fault. The
pipeline now starts no commit while one is repeated, and the same seed's agents end within 80 s instead of 210 s or more.

## Replays

Two things made a seed differ between runs: modules that draw entropy when they are first imported, and connecting to a
set of addresses in the order of their string hashes.
