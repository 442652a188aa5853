# The size of commits, snapshots and replays

## The problem

Whatever arrived while the store was away formed one commit, and a host's snapshot held all its output. Above 1 GiB, each was
rejected and repeated for ever.

## Options

| Design | Verdict |
|---|---|
| The scheduler stops reading a host that is ahead | Not built: heartbeats share that connection |
| The scheduler queues reports that do not fit the transaction | Not built: an attempt with a queued result is a new state for lost hosts, and prompts need another mechanism |
| A full transaction becomes a queued batch between two events | Kept. A commit could always start there, so no state is new |
| Credits in the owner's frames | Not built: it needs a new field, and `Acknowledge` already says that a result is stored |
| A window of unacknowledged results in each host | Kept. It needs no new format. A scheduler can hold one window per host |
| A host keeps all waiting results in memory | 3,373 MiB for 288 results with log probabilities |
| It leaves further responses unread in their servers | 347 MiB, but only 37 of those calls ended on their servers during the outage, and the timeout of a server or proxy would rerun the others. Kept for a full disk |
| It writes them to unnamed temporary files | Kept: 326 MiB, and 84 MiB in the scheduler |

## Measurements

Results end on three hosts while the store is paused. Then the owner is killed, and the cell grows to two shards. Single runs on a
busy machine, with stores and temporary files in a tmpfs. Each run read 100 results back whole.

| Store | Results | Stored after | Resized after | Scheduler: longest event, memory | Host: longest event, memory |
|---|---|---|---|---|---|
| PostgreSQL | 100 of 4 MB | 3.7 s | 9 s | 21 ms, 213 MiB | under 20 ms, 180 MiB |
| PostgreSQL | 1,000 of 4 MB | 26 s | 53 s | 29 ms, 245 MiB | 28 ms, 199 MiB |
| SQLite, and a host crashes | 1,000 of 4 MB | 48 s | 86 s | 85 ms, 267 MiB | 28 ms, 433 MiB |
| SQLite | 100 of 15 MB | 7.7 s | 23 s | 52 ms, 341 MiB | 22 ms, 351 MiB |
| PostgreSQL, and a host crashes | 100 of 15 MB | 14 s | 38 s | 49 ms, 395 MiB | 47 ms, 435 MiB |

No run had a further takeover. Calls ran again only with the crash, about a third of them.

The bounds cost no measurable throughput. In three simultaneous pairs of `plas bench --rate 1000`, a call took 1,813, 2,031 and 1,860 µs
of CPU without them, and 1,807, 2,104 and 1,859 µs with them.

## What remains

- A resize moves 64 programs at once, and the target accepts 64 MiB of pages. With results of 15 MB it rejects most pages, which are read again.
- One repeated stream is not split. With 12 MB of log probabilities it takes its host 45 to 70 ms.
