# The first version

`first-version` is commit `3ffecebfabc6e727eacbae41534ef3638370a2b7`, the first on which `plas demo`,
`plas replay` and `plas bench` ran end to end. Later versions are measured against it with plain `plas bench`.

Three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine:

| `plas bench` | `first-version` | `d683f78` |
|---|---|---|
| Calls/s, of 4,000 offered | 3,993; 4,000; 3,996 | 3,992; 3,992; 3,999 |
| Added latency p50, ms | 60; 63; 71 | 54; 73; 68 |
| Added latency p99, ms | 113; 133; 138 | 139; 158; 132 |
| Cluster CPU per call, µs | 788; 791; 791 | 737; 812; 794 |
| of which gateway | 220; 220; 221 | 213; 233; 227 |
| scheduler | 179; 178; 179 | 178; 200; 193 |
| engine host | 181; 181; 182 | 148; 170; 164 |
| store | 208; 211; 210 | 198; 209; 209 |
| Disk writes per call, KB | 68; 67; 66 | 45; 43; 44 |
| Peak memory, MB | 429; 431; 431 | 448; 448; 448 |

Only the disk writes and the engine host improved; latency and total CPU did not. In `first-version`,
`timing.engine_s` left out the engine's own queue, so its added latency includes that queue.

Its policy was a placeholder. One period of `swing` on 400 engines (seed 101, real speed, SQLite on the disk,
a heavily loaded machine) collapsed at the peak: 56,268 live programs, 5.1 times the minimum prefill, a short
p99 slowdown of 28, and 7,658 programs unfinished when the run was stopped at 4,124 s. All 3.9 million answers
were right, no attempt was lost, and the cluster peaked at 4.3 GB. During the collapse, commits nearly stopped
for about two minutes, for a reason that was not found, and later six shards changed owner although no
process had died.

The imported Claude Code traces (743 programs, 11,564 calls) replayed to completion through both APIs at `387c148`,
on 16 engines at time scale 40, with every answer right.

## With the store's log

At `5ce63a5`, three alternating runs gave a p99 of 44 to 54 ms against 117 to 130 ms, 606 to 646 µs per call
against 768 to 783, and 18 KB of disk writes against 67. Most of the CPU gain is the store's. The scheduler
costs 7% more, probably because it now compacts the log and a faster store makes its batches smaller.

## On two days

At `d171570`, the p99 was 23 to 24 ms against 85 to 103, and a call cost 639 to 678 µs against 731 to 760. On a
later day both versions were slower, and the first version used less CPU.
Its latency was then 15 times as high, so its batches were probably much larger. `ea3fc45`, which has the call path of
`d171570`, cost 974 to 998 µs on that day.

## The main job in three versions

Each version replayed the same three files of `swing` live, with its own client and default settings: load 0.60, 20 built-in engines, time scale 6, seeds 601 to 603.
All nine runs were side by side on one loaded machine, at nice -10. One period warmed up, one was scored, and the runs stopped at 6,600 s.

    plas workload generate swing --periods 2 --engines 20 --load 0.60 --seed SEED --output FILE
    plas up --engines 20 --time-scale 6 --gateways 1
    plas replay FILE --url URL --score-from-s 2400 --score-until-s 4800 --stop-s 6600

| | 3ffeceb, the first | ebf8cea, 0.4.0 | 861aacc1, 0.5.0 |
|---|---|---|---|
| Short p99 slowdown | Unfinished at the stop | 2.62, 2.50, 2.56 | 2.63, 2.51, 2.56 |
| Short p50 | 45.9, 36.4, 45.4 | 2.03, 1.98, 2.00 | 2.03, 1.97, 2.00 |
| Short p99.9 | Unfinished | 6.33, 4.00, 4.96 | 4.08, 3.94, 4.10 |
| Programs rejected at least once | 20%, 15%, 21% | 0 | 0 |
| Scored programs unfinished, of about 13,600 | 4,782; 4,452; 4,847 | 69, 48, 58 | 66, 48, 58 |
| Prefill over the minimum | 12.3, 12.7, 12.3 | 1.22, 1.16, 1.19 | 1.22, 1.17, 1.20 |
| Longest wait of a call, s | 147, 138, 143 | 464, 463, 464 | 469, 468, 464 |

No program failed in any run. The first version thrashes its caches. On this traffic 0.5.0 equals 0.4.0 within 0.4%; its gains are on long sessions and beside batch work.

## Plain `plas bench` in three versions

Three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine, with SQLite on its disk. Each carried the 4,000 calls/s, and every answer was right.

| | 3ffeceb, the first | ebf8cea, 0.4.0 | 58948430, 0.5.0 |
|---|---|---|---|
| Added latency p50, ms | 38, 50, 102 | 15, 17, 18 | 18, 34, 32 |
| Added latency p99, ms | 90, 149, 293 | 29, 45, 53 | 31, 79, 68 |
| Cluster CPU per call, µs | 716, 761, 824 | 898, 994, 1,003 | 860, 1,064, 1,044 |
| of which gateway | 194, 214, 242 | 250, 273, 275 | 259, 305, 300 |
| scheduler | 159, 173, 192 | 298, 336, 339 | 309, 394, 391 |
| engine host | 159, 175, 194 | 176, 197, 201 | 169, 213, 208 |
| store | 205, 200, 197 | 175, 189, 188 | 123, 151, 145 |
| Disk writes per call, KB | 74, 70, 61 | 20, 20, 19 | 18, 16, 16 |
| Peak memory, MB | 428, 433, 442 | 515, 519, 521 | 544, 544, 548 |

**0.5.0 has a higher latency than 0.4.0 in all three runs,** and took more CPU time in two. Its commit interval grows with a scheduler's utilization, which
saves the store's CPU and the disk's writes. Every version slowed after the first round. In its two slow runs 0.5.0 had 0.2 and 0.1 cores of steal time, against 0.03 and 0.04
for 0.4.0, and its clients took a tenth more CPU too, so part of that gap is probably the machine's. It was not isolated.
Against the first version, the p99 is a quarter to a half, the writes are a quarter, and a call takes 20 to 40% more CPU time.

Four further alternating runs of 15 s compared 0.4.0 with 327d0d50. No run had steal time.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Added latency p50, ms | 19, 22, 16, 17 | 31, 21, 31, 20 |
| Added latency p99, ms | 40, 49, 30, 37 | 50, 35, **1,267**, 34 |
| Cluster CPU per call, µs | 964, 1,077, 976, 993 | 1,059, 898, 1,012, 887 |
| Each scheduler's share of a core | 0.64, 0.74, 0.66, 0.67 | 0.80, 0.65, 0.79, 0.64 |

The median is higher exactly in the runs whose schedulers near 0.8 of a core, which fits their wider spacing of commits at that load. The third run began
its measurement with a backlog of 1.4 s, whose cause was not found.
