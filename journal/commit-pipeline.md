# Pipelined commits, and 20,000 calls a second on separate machines

The goals were 20,000 calls/s for five minutes with an added p99 under 100 ms in three of three runs, at most 25 KB of disk
writes per call over three members, and less scheduler CPU than the first version (3ffeceb). **All three were missed.**
docs/performance.md has the commands.

## The limit

Ten machines: three 8-core members, 8 schedulers, 6 gateways, 400 engines and 40,000 programs. Single runs, 20,000 offered.

| Build | Duration | Carried | p50 | p99 |
|---|---|---|---|---|
| 4a00eae | 40 s | 9,714 | 3.5 s | 6.4 s |
| Compression, deltas, three commits in flight | 200 s | 14,706 | 2.2 s | 5.6 s |
| The same, and a batch waits in the server for its predecessor | 40 s | 11,799 | 2.8 s | 6.3 s |

4a00eae had carried 17,058 on another day's machines, so only these rows compare, and the last two show the noise.
In the last run, 18 to 21 of the 24 commits in flight waited in `SyncRep`, and the WAL advanced by 43 to 51 MB/s. The disks
took 245 to 384 MB/s in synchronous writes of 1 MB. Plain TCP carried 64 to 93 MB/s between two machines, and 138 to 145 MB/s
from one to two. The load needs 94 MB/s of WAL to each of two standbys, so **the replication stream is the limit**, and
on this network no number of commits in flight lifts it.

## Spreading the primaries

Three cells with nine schedulers. Latencies are ranges over the client machines.

| Layout | In flight | Offered | Duration | Carried | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| The same ten machines, one primary on each member; the SDK picks gateways at random | 3 | 20,000 | 40 s | 19,918 | 537 | 3,564 |
| The same | 3 | 12,000 | 20 s | 12,013 | 107 | 302 |
| The same, one gateway per client process | 3 | 20,000 | 30 s | 16,138 | 357 | 4,513 |
| Twenty machines: nine members, and three each for schedulers, gateways and clients | 1 | 20,000 | 20 s | 18,657 | 243 to 2,142 | 545 to 3,340 |
| The same | 3 | 20,000 | 20 s | 20,085 | 169 to 172 | 773 to 819 |
| The same (kept) | 6 | 20,000 | 20 s | 19,949 | 110 to 121 | 466 to 474 |
| The same | 3 | 20,000 | 300 s | 19,457 | 135 to 562 | 1,106 to 3,577 |
| The same | 3 | 10,000 | 20 s | 9,994 | 61 to 72 | 120 to 134 |
| The same | 3 | 27,000 | 20 s | 26,032 | 762 to 1,266 | 1,455 to 2,313 |

In the third row, one gateway machine had a core of steal time, and the client's send queues were full. In the five-minute run,
a commit took 23 and 30 ms on two scheduler machines, and 70 ms on the third, which had 0.6 cores of steal time. A program's first
call needs three commits and is 6% of all calls, so even 23 ms leaves almost nothing of 100 ms. Six commits in flight
cost 7% more scheduler CPU than three. The other two five-minute runs were not made.

## When the scheduler handles messages

One scheduler at 2,000 calls/s with SQLite, single runs, two at a time on a busy machine.

| Variant | Interval | µs per call | p50, ms |
|---|---|---|---|
| Block the event loop for the interval after each commit starts | 6 ms | 309 | 45 |
| The same | 12 ms | 272 | 70 |
| Block, and count the interval from the wakeup | 4 ms | 280 | 33 |
| Never block, and handle each message on arrival | 6 ms | 315 | 28 |
| The same, but block once a commit has ended | 6 ms | 292 | 26 |
| Never block, and queue messages until the next commit (kept) | 6 ms | 283 | 26 |
| Queue them, and block once a commit has ended | 6 ms | 274 | 27 |

Blocking was a wrong guess for a pipeline: it also delays the outcomes of commits in flight. In three alternating runs of the
kept variant, an interval of 3 ms took 359, 355 and 320 µs against 311, 323 and 295, and 25 to 50% more store CPU, for a p50 of
22, 24 and 41 ms against 28, 44 and 45.
Against 4a00eae on a quieter machine, 3 ms had the same p50 (18, 19 and 19 ms against 17, 18 and 20), but took 323, 329 and 333 µs
against 251, 253 and 278. A model call takes seconds, so 6 ms was kept.

## Scheduler CPU

The same benchmark, alternating, at a load average of about 16 on 32 cores:

| Build | µs per call | p50, ms | p99, ms | Disk KB per call |
|---|---|---|---|---|
| 3ffeceb | 209, 209, 225 | 29, 29, 34 | 67, 79, 81 | 67, 66, 63 |
| 4a00eae | 292, 291, 321 | 20, 19, 22 | 41, 33, 82 | 20, 20, 19 |
| Now | 283, 321, 325 | 25, 28, 30 | 52, 47, 56 | 18, 18, 18 |

In the series with the two intervals, 4a00eae took 310, 287 and 260 µs. Larger batches thus about pay for usage totals,
histograms and the waiter index, and cost about 7 ms of latency. The profile is flat: about 300 function calls per call, none
above 4%. With 77% of the samples in the interpreter and 7% in the kernel, fewer wakeups cannot close the gap.

## Disk writes

They fell to 28 KB per call in short runs, and 32 KB once prompts are archived; 4a00eae wrote 41 KB in the 40 s run above, and
57 KB in long runs. These changes were not measured apart: compression of prompts, records and results; deltas of open calls;
no logged output in a call's first second; and snapshots at a third of the entries' rate. The third matters only with accelerated
engines. **The last one was reverted after all runs above.** Decoding the log of 4,000 programs at a takeover took 0.62 s with
it, 0.18 s without it, and 0.06 s at 4a00eae (one sample each). The final code therefore writes and computes a little more.

A compressed prompt is about 3 KB and is written six times, which is 18 of the 25 KB by itself.

| Option | Verdict |
|---|---|
| Store no text when the engines are simulated | It would meet the goal in this benchmark, and gain nothing for real servers. Not built |
| Text in the WAL and an unlogged table | Four writes instead of six, but a new primary would have to rebuild the table from the WAL. Not built |
| Text in append-only files on the members | Three writes, but a second replication protocol with its own repair. Not built |

## What to try next

1. Read a new program's row without waiting for the standbys. The fenced commit that admits it already proves ownership.
2. Let the SDK spread its requests over a cell's gateways. With few clients, a random choice overloads one.
3. One compressed block of results per commit, in place of a row each.
