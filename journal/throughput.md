# 20,000 calls a second

The goal was 20,000 calls/s with 40,000 live programs for five minutes, at an added p99 under 50 ms.
The rate holds without a disk; the latency holds only until the first checkpoints. docs/performance.md has the
current figures. Everything here is a single run on an otherwise idle 32-core virtual machine, unless stated.

## The load generator

- One HTTP connection per waiting call does not fit in 20,000 descriptors. The SDK tunnels native requests
  through one upgraded connection, in msgpack batches, so the gateway keeps one set of handlers.
- Poisson arrivals would need ten minutes to reach 40,000 live programs. The benchmark instead keeps a fixed
  population and paces each program's calls on a schedule. It serializes fan-outs.
- Prompt text is a slice of a 2 MB Zipf corpus behind a unique head. An exponent of 1.25 compressed like Python
  source (3.0 times, 2.1 KB per call); 0.95 gives the intended 2.7 KB.
- The SDK left a silent gateway after 0.7 s, which cost 0.8 to 1.4 s in fault runs. It is now 0.5 s.

## Roofline per call

| Resource | Floor (calculated) | Measured at 20,000 calls/s |
|---|---|---|
| Gateway CPU | 70 µs: zstd of 6.3 KB at 6 µs/KB, JSON, two RPC messages | 225 µs; 168 when saturated |
| Scheduler and store CPU | 250 µs: two batched commits, from the design's measurement | 644 µs; 405 when saturated |
| Reads and writes of gateway, scheduler and host | Near 0 with large batches | 4.6 |
| Loopback bytes | 26 KB: text 6.3 + 2 x 2.7, output 4 x 1.3, log 2 x 4.3 | 38 KB |
| Log bytes per member | 4.3 KB | 5.5 KB before the first checkpoint, 8 to 11 KB with `max_wal_size` 4 GB |
| Disk bytes, three members | 17 KB: the log, and the result once more | 27 KB in the first 30 s, 59 KB over 300 s |

py-spy shows flat profiles. The largest items are zstd in the gateway (28%), socket writes and msgpack in the
scheduler (26%), and the event loop itself in the engine host (28%) and the client (25%). In a PostgreSQL
backend, B-tree descent and buffer lookup take about 25%, and nothing else passes 5%.

## Experiments

28 s at 20,000 calls/s on tmpfs, with 6 gateways, hosts and workers. The commit interval is the most time
between two commits of a scheduler. The rows with 8 or 10 schedulers also stored bodies without TOAST
compression (2.5% of a backend's profile), which was not kept.

| Schedulers | Commit interval | `shared_buffers`, `max_wal_size` | Calls/s | p50, ms | p99, ms | Cluster µs/call |
|---|---|---|---|---|---|---|
| 4 | 10 ms | 1 GB, 4 GB | 14,304 | 2,414 | 3,834 | 864 |
| 4 | 10 ms | 8 GB, 32 GB | 17,619 | 103 | 2,641 | 801 |
| 4, autovacuum off | 10 ms | 1 GB, 4 GB | 19,995 | 104 | 269 | 735 |
| 8 | 10 ms | 1 GB, 4 GB | 20,002 | 38 | 85 | 978 |
| 8 | 4 ms | 1 GB, 4 GB | 19,986 | 28 | 73 | 1,028 |
| 8 | 10 ms | 8 GB, 32 GB | 20,001 | 37 | 92 | 925 |
| 8 | 4 ms | 8 GB, 32 GB | 20,001 | 23 | 46 | 1,017 |
| 10 | 6 ms | 8 GB, 32 GB | 20,001 | 26 | 47 | 1,022 |
| 8, on the disk | 6 ms | 8 GB, 12 GB | 20,003 | 40 | 76 | 945 |

- **Schedulers.** With four, commits grew from 10 ms to 500 ms. The first guess was a bad query plan after
  ANALYZE, but a backend's CPU per call stayed at about 135 µs. A scheduler has one commit in flight, and each
  call adds about 200 µs to it, so 5,000 calls/s is full utilization of that pipeline. The first three rows
  also ran on memory that the virtual machine had not touched before, which later runs avoided.
- **Commit interval.** 4 ms instead of 10 ms cut the p50 by 10 to 14 ms, for 5 to 10% more CPU. It was adopted as
  a target of 24 messages per commit instead of 64, which leaves lightly loaded schedulers at 10 ms.
- **Large buffers and log** halve the log and cut the p99 from 73 to 46 ms, but only because no checkpoint
  falls into 28 s. A 32 GB log for three members does not fit the machine for five minutes. The defaults stay small.
- **Short runs mislead.** The disk carried 20,000 calls/s for 28 s, and 11,584 over 300 s.
- **Garbage collection.** Clients paused for up to 90 ms, five times each in 40 s. Lowering the first threshold
  from 50,000 to 2,000 was a wrong guess: the pauses stayed as long, because the young generation holds nearly all
  waiting calls either way, and there were six times as many. It was reverted, and the benchmark's workers now
  run without the collector. The first and third rows of the table in the docs still had the low threshold.

## What to try next

store-log.md continues from here.

1. Store prompts so that dropping them does not dirty old pages, such as in partitions by time that are
   truncated. This is the likely source of most of the 42 KB per call above the floor.
2. Save the extra commit of a program's first call, which reads the store before it is admitted. First calls
   are 6% of all calls, so they lie in the p99.
3. Keep two commits in flight per scheduler.

## Version 0.2.0 against its predecessors

The first command of `docs/performance.md`, at 7717e73, alternating with each earlier commit three times on an idle
32-core machine. Every role but the store became more expensive than at 4a00eae; the gateway's profile is flat,
with the keyed hash at a tenth.

| Commit | Cluster CPU per call, µs | Scheduler, µs | Added p50, ms | Added p99, ms | Disk per call, KB |
|---|---|---|---|---|---|
| 4a00eae | 719, 698, 632 | 217, 218, 197 | 17.6, 16.3, 15.2 | 35.0, 27.5, 26.9 | 20 |
| 7717e73 | 813, 816, 584 | 256, 260, 183 | 23.0, 23.3, 17.0 | 40.0, 40.6, 29.6 | 19 |
| `first-version` | 868, 855, 789 | 179, 178, 168 | 14.9, 13.7, 11.8 | 37.6, 30.2, 27.1 | 76 |
| 7717e73 | 817, 700, 724 | 261, 219, 229 | 23.6, 20.0, 20.5 | 44.3, 34.5, 36.0 | 19 |
