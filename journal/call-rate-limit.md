# What limits 20,000 calls a second on one machine

The targets were an added p99 of 200 ms and 25 KB of writes per call, with all roles, the clients and three PostgreSQL members on one
32-core EPYC virtual machine.

```sh
python journal/experiments/time_table.py DIR --rate 20000 --programs 40000 --engines 400 --schedulers 8 --gateways 6 --engine-hosts 5 --workers 5 --warmup-s 15 --duration-s 75
```

## Where the time goes

**On the disk both targets are missed, and this disk cannot meet them.** `dd oflag=direct` wrote 2.4 to 2.7 GB/s for the first 7 GB, and 340 to 600 MB/s for the next 15,
with a median of 405. That carries 12,500 calls/s of 32.5 KB, 16,000 of 25 KB, and 19,500 of bare prompts and outputs. The first 7 GB are why short runs mislead.
Three runs of 22 s, with only the first two changes below, carried 14,100, 18,600 and 13,500 calls/s at a p99 of 2.8 to 4.3 s. They wrote 425 to 595 MB/s, and left 6 to 9 cores idle.
In the two slower ones, 14 to 19 backends waited for the WAL's write, 13 for a standby, and fewer than 2 computed. Commits took up to 1.8 s.

With the store on tmpfs, the load is carried and the schedulers are the limit. This is the best of three runs of 25 s at 8acc2ecd, with a p99 of 219 ms.

| Role | Processes | Computing, µs per call | Kernel | Waiting for a core | Busy share of each process | Otherwise waits for |
|---|---|---|---|---|---|---|
| Scheduler | 8 | 360 | 23 | 11 | 96% | Its commit interval |
| Gateway | 6 | 251 | 16 | 3 | 89% | Input |
| Client | 5 | 209 | 12 | 6 | 88% | Its schedule |
| Engine host | 5 | 187 | 11 | 3 | 79% | Input and timers |
| PostgreSQL's backends | | 70 | 20 | 42 | | A standby: 0.7 backends on average |
| Replication and replay | 6 | 33 | 38 | 35 | | WAL |
| Page writers, election and launcher | | 19 | 13 | 9 | | Timers |

That is 25 of 32 virtual cores. The [calculated floor](throughput.md) for gateway, scheduler and store is 320 µs, against 845.

| Added latency, ms | Client to scheduler | Admission and its commit | Engine host | Result and its commit | Scheduler to client |
|---|---|---|---|---|---|
| tmpfs, typical call | 9 | 36 | 9 | 35 | 6 |
| tmpfs, slowest 1% | 24 | 115 | 23 | 86 | 7 |
| tmpfs, slowest 1% of the worst run | 50 | 997 | 33 | 159 | 9 |
| Disk, typical call of the slowest run | 246 | 1,046 | 43 | 1,004 | 69 |
| Disk, its slowest 1% | 1,111 | 1,347 | 93 | 1,599 | 83 |

On tmpfs, a commit took 16 ms, of which a backend worked or waited for about 6; the rest is mostly the scheduler's next cycle. The slowest calls wait in a scheduler's backlog. With 4% of slack, a stall of 0.4 to
0.8 s takes many seconds to clear. Two of the three runs had such a stall, and 0.4.0 had none above 0.14 s. Its cause was unknown; [scheduler-backlog](scheduler-backlog.md) found backlogs, and no stall.
In a separate run, no collection, tick or batch took a scheduler 25 ms of CPU, and an idle fleet lent no engine at its start.

Later runs without probes, alternating, on tmpfs:

| Version | Calls/s | p50, ms | p99, ms | Cluster, µs per call | Scheduler | Steal time, cores |
|---|---|---|---|---|---|---|
| 0.4.0 | 20,000 each | 716, 60, 65 | 1,551, 156, 253 | 972, 1,059, 1,073 | 335, 372, 379 | 1.9, 0, 0 |
| 0.5.0 | 20,000 each | 79, 73, 67 | 591, 823, 133 | 1,039, 1,050, 1,037 | 368, 371, 370 | 0.1, 0, 0 |

The schedulers' equal cost hides a difference: with probes, 0.4.0 made 1,100 to 1,480 commits a second and 0.5.0 made 400 to 490, so 0.4.0 has more slack.

On the disk, with `--duration-s 25`, whose first seconds still have the disk's fast start. The 75 s of the target were not run.

| Version | Calls/s | p99, s | KB per call |
|---|---|---|---|
| 0.4.0 | 15,198; 14,094; 17,631 | 4.0; 7.8; 2.6 | 34.6; 33.1; 35.6 |
| 0.5.0 | 13,641; 16,787; 17,398 | 3.3; 5.2; 2.9 | 32.0; 33.1; 33.3 |

Halving the snapshots thus saved at most 1 KB here, against a calculated 1.5.

With SQLite at 2,000 calls/s, the first command of docs/performance.md, alternating. Most of the gain is the store's, from the longer commit interval, which also raises the p50.

| Version | Native, µs per call | Scheduler | p50, ms | Chat, µs per call | Scheduler | p50, ms |
|---|---|---|---|---|---|---|
| 0.4.0 | 931, 927, 898 | 302, 305, 297 | 15, 14, 13 | 1,059, 1,074, 1,042 | 329, 335, 331 | 18, 17, 16 |
| 0.5.0 | 842, 826, 878 | 295, 290, 313 | 18, 17, 20 | 947, 923, 997 | 317, 311, 337 | 21, 20, 26 |

## Changes

| Change | Evidence | Gain by itself |
|---|---|---|
| **Bounded cycles.** A scheduler handles 128 requests per commit, and a gateway yields after a read of 128 KiB | With one process per role and 4,000 calls/s offered, 2,050 to 3,430 completed while no process had more than 0.9 of a core. There were 10 commits a second, and whole seconds without a result: the backlog passed each role as one batch, while the others were idle | 1,579 to 2,705 calls/s in single runs on a shared machine, with the scheduler now saturated. With the next change, the full load on tmpfs carried 16,600 to 19,900 calls/s instead of 11,800 to 14,700, though with less steal time |
| **Python's own allocator,** with `MADV_COLLAPSE` for huge pages | `PYTHONMALLOC=malloc`, which huge pages had needed, put 18% of a scheduler's and 25% of a gateway's samples into glibc's allocator | At 2,200 calls/s, three runs: the gateway fell from 294 to 306 µs to 273 to 286, and its memory by a third. The scheduler and the host were unchanged. Without the collapse, the gateway took 281 to 287 µs; it matters for [streams](stream-cost.md) |
| **Direct stores to struct fields** | msgspec's `__setattr__` kept 147 stores per call on CPython's generic path | 599,000 to 565,000 instructions per call in `shard_cost.py` |
| **A commit interval that grows with the scheduler's utilization** | A call cost the scheduler 390 µs at 2,200 calls/s, and 270 in full batches | With 16 ms times the squared utilization, SQLite and 2,000 calls/s: 1,000 and 1,018 µs per call fell to 883 and 886, and the p50 rose from 19 to 28 ms. The factor is now 12 ms |
| **Snapshots at half the rate of the entries** | They were 60% of a commit record | In the replayed shard, records shrank by 21%. A takeover of its 5,000 programs took 0.32 s of CPU instead of 0.28, and reads up to half as much again |
| The benchmark loads every gateway | Five workers used five of the six, each at a full core | Not measured apart |
| No order of live programs, no second parse of the SDK's messages, fewer temporary objects and calls | 2 to 4% of a profile each | With the snapshots, 565,000 to 537,000 instructions. That is still 18% above [0.4.0](shard-cost.md) |

## Tried or estimated, and not kept

| Idea | Result |
|---|---|
| Fewer statements in `commit_batches`: 16 to 9 for a usual commit | 924 to 888 µs of a backend's CPU for a commit of one call, and 2,035 to 2,043 for 25 calls (`experiments/commit_cost.py`). That does not pay for a second path through the fencing checks |
| A short log entry, or `Program` embedding its record | By the profile, at most 3% of the scheduler and 40 bytes. An entry consists mostly of the call's own hashes. A takeover now derives the fields that it copies |
| `__setattr__ = object.__setattr__` in a base class | No effect: msgspec replaces the slot when it creates each class |
| Compiling the core with mypyc | Not tried. Modules that define structs cannot be compiled, and compiled code would read their fields more slowly than the interpreter does |

The first version of the huge page thread called `time.sleep`, which the fleet simulation replaces. Simulations then hung or failed their handshakes.

## Bytes

Each byte is written six times, so 25 KB allows 4,170 bytes per call and write. Before the snapshots were halved, the mean of the WAL and the tables was
5,300, and partial pages added 150. Vacuums wrote under 30 bytes per call.

| Source | Bytes | Could save | How, and at what cost |
|---|---|---|---|
| Prompt, compressed | 2,850 | 600 | One zstd frame per commit. That gains 21% on the benchmark's text, but 7% on Python source. Every read would decompress a whole commit, and the archive could no longer copy in SQL |
| Result: 600 of entropy, the rest metadata and framing | 830 | 60 | A table of its own for the text |
| Snapshots of live programs | 500 | 330 | A third of the rate, which made a takeover's replay [three times as long](commit-pipeline.md) |
| Log entries and usage totals | 300 | | |
| Rows of finished programs | 115 | | |
| Row headers, TOAST chunks, indexes and full pages | 700 | 290 | Log rows of one page, and one `stored_keys` row per commit |

The savings are calculated, and only all of them together would reach 25 KB. None was built: the disk above would not carry that either.
Prompts and outputs alone are 21 KB. Writing prompts once per member needs a [second replication protocol](store-writes.md).

## What stands in the way

- **The disk,** as above. [disk-limit](disk-limit.md) continues from here.
- **Cache misses.** A scheduler's profile is flat: no function has over 5% of the samples. A third of the interpreter's samples are on the first access to a
  field's value, and `_build_record` takes 0.9 µs in a loop but 4 µs in the scheduler. A call costs 270 µs in full batches beside idle cores, and about 380 on the full machine.
- **The fixed cost of a commit** in a lightly loaded fleet: 0.9 ms in a backend, and about 1.7 ms for its replication. The members' failure detection takes about 0.4 cores per cell at any load.
