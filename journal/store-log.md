# An append-only log in the store

## The problem

A call carries about 4 KB, yet SQLite wrote 44 KB for it and three PostgreSQL members 59 KB. Each call
updated its program's row twice and inserted at two random index positions, and deleting its prompt
dirtied old pages again. At 20,000 calls/s the added p99 was 340 ms.

## Options

| Design | Verdict |
|---|---|
| Delete prompts later, in one ordered sweep | Calculated only: each page is still logged whole and written twice more, so there is no gain |
| Keep a program's results in memory, and write them once at its end | Calculated only: about 65 KB per live program |
| One checkpoint that moves a program's state and all its prompts | Calculated only: a replay short enough for a takeover would copy half of all prompts |
| A log with two start positions, one for replay and one for prompts | Kept |

Lifetimes are heavy-tailed: by calculation, 36% of `swing`'s prompts outlive 30 further calls of their
program, 20% outlive 60 and 6% outlive 150. A longer log therefore copies less, and costs disk space and
a later removal of text. It holds 10 minutes or 1 GiB per shard. Snapshots get as many bytes as the
commits' own entries, so a replay reads about twice the live state.

## Gains

Single runs on an idle 32-core virtual machine, unless stated. `plas bench`, each row on top of the previous:

| Change | Store µs/call | Disk KB/call | p50, ms | p99, ms |
|---|---|---|---|---|
| Rows (earlier runs) | 208 | 44 | 53 to 80 | 113 to 157 |
| The log | 87, 89 | 15 | 27, 27 | 61, 59 |
| Checkpoints of 2 MB, not 16 MB | 102 | 16 | 27 | 45 |
| The same with 8 KB pages (not kept) | 92 | 18 | 26 | 43 |

Program lookups on the writer thread, in two alternating pairs on seven busy cores: 167 and 161 µs fell
to 139 and 130, and the p50 from 51 to 43 ms.

PostgreSQL at 20,000 calls/s:

| Change | Effect |
|---|---|
| The log, 6 schedulers, 30 s | Store CPU 180 µs/call, p50 24 ms, p99 48 ms |
| Partitions per group of shards | Waits to extend a file were 13% of backends' samples, and over half with 2 cores of steal time. They vanished, and the commit p99 fell from 10 to 7 ms |
| `shared_buffers` of 256 MB and a faster background writer, not measured apart | Backends stopped writing data pages (3% of samples), and the members' memory fell from 3.9 to 1.6 GB |
| `batch_pause_s = 0.004` (not the default) | A p99 of 55 ms even in a short run |

## Failures and wrong guesses

- **The shared disk gained little**, though the calculation said 17,000 calls/s. It carried 16,000 for 80 s,
  at 45 KB per call. Archiving, and prompts that gateways no longer compress, raise that to 57 KB in a long run.
  Each byte is written six times, and the commit records are 1.35 KB per call.
- **Archiving sets the p99.** It is about 40 ms until the log is full, and about 55 ms afterwards.
- **SQLite collapsed in a 15-minute run**, from 6,000 to 2,300 calls/s. `substr` reads its whole value, so each
  archived prompt cost as much as its commit, and slow commits grow. With chunks of 64 KB, a 280 s
  run still carried 6,000 calls/s at its end, and the store took 98 µs per call instead of 397. The full 15
  minutes then held 5,999 calls/s, at 110 µs.
- **Unbounded commits.** The review found three ways to make one commit huge: all idle programs leaving memory in
  one tick, one program's history, and many large programs finishing together. Each now has a byte limit.
  The first limit on finishing refused the request, which missed programs that end when their last call does.
  A finished program now stays live until a commit has room for its row.
- **Steal time spoiled half of the runs** before `plas bench` reported it.

## Reads in a round robin

Finishing 260 programs with 8 MiB of history each delayed another tenant for 5.9 s. Live programs were not the cause:
with all of them live, that tenant waited 0.07 s. A dormant program is read first, one such read fills a commit, and the
lookup of each new program waited in the same FIFO queue. The tenant whose read was first in a commit now moves to the end.

| The other tenant's longest call, all programs dormant, one run each | FIFO | Round robin |
|---|---|---|
| `python -m journal.experiments.finish_burst DIR 260 20`, second process | 9.9 s | 0.46 s |
| The same run, as `review.large_programs` measures it | 14.4 s | 0.5 s |
| 260 threads instead, on a restarted cluster | 11.9 s | 0.26 s |

In the last row the finishes took 11.9 and 11.8 s. Unchanged, `review.large_programs` leaves most programs live on a fast machine, and
reported 2.7 s with either queue. Its probe shares an event loop with 260 connections, and that process used a whole
core during the finishes of a profiled run. `finish_burst DIR 260 1000` is the same load, and measured 0.25 s.

## Not tried

- Two commits in flight: a commit now takes 3 to 4 ms, and the scheduler's CPU is the limit first. commit-pipeline.md
  tries it between separate machines, and lowers the share of snapshots.
- Saving the load commit of a program's first call, which is one commit cycle of about 6 ms.
- `wal_compression`: full-page images were 8% of the WAL in a 60 s run.
- A log of 2 GiB per shard, which would about halve the archiving, but did not fit the benchmark's tmpfs.

## Untouched memory

On a new VM with almost no steal time, the five-minute run had a p99 of 1,473 ms, which looked like a
regression. On another new VM whose tmpfs had been filled and emptied first, the same source had 51 ms.
