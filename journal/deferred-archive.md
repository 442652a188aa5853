# Added latency at 20,000 calls a second

The five-minute p99 was 51 to 55 ms: about 36 ms until the log was full, and 40 to 70 ms once prompts were
archived. Runs differ by more than most changes gain. We therefore switched one change at a time within a
run, every 2 or 3 s in rotation, and grouped the latencies by window. Each pair below is from one such run.

| Change | p50, ms | p99, ms | Kept |
|---|---|---|---|
| No archiving or dropping of prompts at all, as a limit for deferring them | 26.7 to 23.6 | 43.9 to 35.8 | Deferred |
| Commits of 12 messages, not 24 | 24.9 to 20.6; 25.7 to 21.3 | 42.1 to 34.2; 46.3 to 44.5 | Yes |
| Engine hosts flush every 2 ms, not 4 | 24.9 to 21.2 | 42.1 to 35.0 | Yes |
| Those two together | 25.4 to 21.5; 24.7 to 19.6 | 56.9 to 49.5; 39.0 to 35.4 | |
| No lookup for a program's first call, as a limit | 21.5 to 20.1; 19.6 to 18.8 | 49.5 to 41.7; 35.4 to 36.9 | No: it needs an index of all stored programs in memory, or a fenced read outside the commit |
| One core for each gateway, scheduler and engine host | 21.5 to 17.5; 19.6 to 17.1 | 49.5 to 42.0; 35.4 to 33.3 | Left to the operator |
| A higher priority for schedulers and backends; a gateway pause of 1 ms | None | None | No |

Without pinning, processes spent 4 cores' worth of time in run queues while 8 cores were idle.

## Archiving

An archived prompt cost its commit about 130 µs in PostgreSQL. Its generic plan also locked the log segments
of all shards, so a truncation could stall every commit.

- **One query with a custom plan** locks only the shard's own segments. It added about 450 µs per commit and
  saved little per prompt.
- **Deferring (chosen).** The commit stores its list of changes in its log row, and another connection applies
  them in order. Truncation follows that position. The work needs no fencing, because it depends only on
  committed rows.
- At first, a read of an archived prompt applied the backlog. The review made that commit take 116 s. A read
  now tries the log and then the archive.
- The scheduler spent 6% of its samples decoding whole histories to find a few old prompts. It now keeps 16
  bytes per logged prompt.

## A limit on the backlog

Deferring removed the archive's backpressure. Single runs of `python -m journal.experiments.archive_lag DIR`, with
one scheduler's commits on tmpfs and every prompt archived:

| Load | Backlog without a limit |
|---|---|
| 2,500 calls/s of 6.3 KB, the planned rate | 2 MiB |
| Saturation with prompts of 60 or 250 KB | One or two commits |
| Saturation with 6.3 KB, 13,000 calls/s | Grows by 12 MiB/s |
| The planned rate with `--read-delay-ms 1`, a model of a slow disk that archives 400 prompts/s | Grows by 755 MiB a minute |

The last load, with `--duration-s 360` and backpressure from a lag of 60 s on:

| Each commit first archives | Largest backlog, MiB | Calls/s in the last four minutes | Longest commit, s |
|---|---|---|---|
| Nothing (`--max-lag-s inf`) | 4,533, rising | 2,500 | 0.07 |
| Two earlier commits | 963 | 41 to 331 | 34 |
| As many prompts as it adds, under an advisory lock (chosen) | 936 | 346 to 371 | 2.2 |

The first attempt was a wrong guess. Slower commits are larger, so their count does not measure the work, and a row
lock is not granted in order. The two corrections were not measured apart. A commit can still wait for a background
transaction of eight large commits: with `--max-lag-s 2` the longest took 10 s. A commit that archives nothing never waits.

## Wrong guesses

- Garbage collections of 180 ms turned out to run at exit. The others took up to 60 ms, while the heap grew.
- Huge pages did not lower a scheduler's CPU time in `plas peers cpu`: 244 µs against 236.
- CPython 3.13 from conda-forge took the same CPU time per call as an unoptimized 3.11, within 4%.
- Higher malloc thresholds for PostgreSQL's backends changed nothing.

## Five-minute runs

Old (`adef3c1`) and new (`14fc343`) alternated on one VM. The store was on tmpfs.

| Seed | Old p50, p99, ms | Steal time, cores | New p50, p99, ms | Steal time, cores |
|---|---|---|---|---|
| 901 | 33, 89 | 0.69 | 25, **242** | 0.20 |
| 902 | 25, 44 | 0.01 | 21, 38 | 0.09 |
| 903 | 26, 46 | 0.02 | 19, 37 | 0.01 |

The old source also meets 50 ms on a quiet host, so part of the earlier miss was the host's. The run with
242 ms had about 30 ms for its first 140 s. We did not find the cause; seed 901 had 47 ms on another VM.
Two runs with probes also missed: 73 ms at a steal time of 0.4 cores, and 76 ms over 260 s at 1.0, with
deferred archiving alone.

The smaller batches cost 9% more CPU time for the cluster at this rate, and about 2% for gateway plus scheduler
in `plas peers cpu`. SQLite writes 21 KB per call instead of 18.
