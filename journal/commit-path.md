# A shorter commit path, and a flat tail

The goals were an added p50 of at most 12 ms and at most 165 µs of scheduler CPU per call at 2,000 calls/s, and 20,000
calls/s for 300 s with an added p99 of at most 200 ms on 110 cores. commit-pipeline.md ended at 19 ms, 209 µs and 3.6 s.

A call waits for two serial commits, and a program's first call waited for three. With round trips of 2 ms the floor is 15 ms.

## Prototypes with PostgreSQL

These were measured on prototypes of 0.2.0, each by itself, on one machine with a delay line and at a tenth of the rate.
They were not repeated on the final code.

| Change | Effect | Verdict |
|---|---|---|
| Vacuum pacing | p99 895, 433 and 112 ms to 169, 100 and 91. The first vacuum after each checkpoint logs whole pages, and commits wait behind them | Adopted |
| Commit interval of 3 ms instead of 6 | p50 54 to 44 ms, for 5% more scheduler CPU | Adopted |
| New programs looked up outside the commits | First call 69 to 60 ms | Adopted |
| Compression in the SDK | Client bytes 7.1 to 3.1 KB; gateway CPU 11 to 21% lower | Adopted |
| No prompt text in the log | 10.0 to 3.7 KB per member and call | Only for calls without an ID, which nobody can resubmit |
| Dispatch before the commit | 14 ms less | Rejected: an engine works without a stored grant, which breaks P3 |
| Prompt text in Valkey | 13 ms more | Rejected |
| Pinning processes to cores | Worse on virtual machines with steal time | Rejected |

## Each change with SQLite

`experiments/commit_path.py --jobs 4` on tmpfs, on an otherwise idle 32-core virtual machine, three runs. Four clusters at
once raise every figure: alone, the first row took 259 µs. Each row differs from the first in one detail.

| Variant of fedb24f | p50, ms | Scheduler, µs | Store, µs |
|---|---|---|---|
| Unchanged | 12.8, 13.3, 13.4 | 273, 280, 279 | 174, 177, 189 |
| Interval of 6 ms | 20.9, 20.5, 20.1 | 253, 253, 258 | 149, 130, 126 |
| Interval of 2 ms | 12.5, 12.2, 11.1 | 314, 320, 296 | 246, 234, 214 |
| No lookups | 12.6, 13.4, 12.8 | 267, 280, 272 | 141, 148, 142 |
| Replies not flushed before the next batch | 13.4, 13.7, 13.7 | 274, 283, 285 | 178, 185, 185 |
| Two loop iterations before a batch, so that a finished commit goes first (adopted) | 11.8, 12.9, 13.1 | 254, 282, 281 | 163, 178, 187 |
| No compression in the SDK, whose client took 130 to 147 µs instead of 178 to 186 | 12.4, 12.8, 13.9 | 262, 275, 288 | 165, 176, 188 |
| Blocking the loop between commits | 13.3, 14.5, 14.0 | 252, 279, 268 | 154, 172, 161 |
| 16 MB of entries between compactions | 13.9, 12.9, 13.5 | 271, 262, 282 | 206, 176, 188 |
| Engine hosts flush every 1 ms | 12.6, 13.3, 12.3 | 281, 293, 276 | 184, 194, 178 |
| Huge pages for every role | 14.4, 13.6, 13.7 | 285, 287, 286 | 209, 184, 194 |

In a second series, the two loop iterations gained 1.0, 0.7 and 0.8 ms. Lookups gain nothing on a store that commits within
the interval, and such a store has capacity for more commits. One signal therefore decides both: while no commit is in flight,
there is no lookup, and the interval is 2 ms; each commit in flight adds 1 ms. With SQLite, gateways do not compress prompts of this size, so the SDK's
compression saves them only 3 to 5%.

Alone and on the disk, in three alternating series:

| Commit | p50, ms | p99, ms | Scheduler, µs |
|---|---|---|---|
| 74a496b (0.2.0) | 22.7, 17.6, 18.3 | 45, 31, 32 | 235, 191, 197 |
| fedb24f | 13.2, 13.8, 13.0 | 22, 23, 22 | 259, 260, 258 |
| 3ffeceb (`first-version`) | 12.5, 11.2, 12.5 | 34, 26, 29 | 163, 157, 167 |
| 90cc900, with a fixed interval of 3 ms | 12.7, 12.6, 13.6 | 22, 21, 23 | 256, 258, 276 |
| 3ffeceb | 11.4, 11.0, 12.3 | 28, 27, 28 | 157, 153, 166 |
| 3f357c1, with the growing interval | 11.9, 11.6, 12.8 | 23, 20, 22 | 267, 255, 276 |
| The same with a stock client's chat completions | 18.9, 13.1, 13.0 | 48, 23, 23 | 321, 296, 292 |

## Why a lookup is safe

A lookup reads one snapshot, and reports absence only if that snapshot has the shard's last completed commit. The shard also
discards the answer if any later transaction, completed or not, writes one of the program keys or call keys. What remains equals
a read in the last completed commit. The lookup proves no ownership, but every reply and dispatch still waits for a fenced commit.

- The prototype checked only the program's row, and was off during resizes. With the call index that is too little: an entry
  leaves memory once its row is committed, which can happen between the snapshot and the answer. `test_lookups.py` plants that defect.
- Returning found rows too would save dormant programs a commit. It was not built, because a deposed primary can hold rows
  of a commit that was lost, whereas a row disappears only when a resize has taken its slot away.
- The answer covers a whole lookup, so one stored key sends its neighbours to a commit, as before.

The seeded simulations run lookups. In 60 seeds with resizes, 1,156 of 1,424 found nothing and 125 of those were discarded as stale.
In 10 seeds of whole fleets, 1,366 of 1,626 had call keys. A store that calls every key absent fails P1 in both, within five seeds.

## Scheduler CPU

The goal is missed, and the shorter interval moved away from it: each commit cycle costs about 300 µs, or 25 µs per call for
3 ms against 6. The interpreter has 74% of the samples and the kernel 11%. At 1,000 calls/s, a call makes 400 function calls, against 300 in 0.2.0, and
none has more than 3% apart from socket writes and encoding. Messages and records that could go:

| Candidate | Why it stays |
|---|---|
| `Admitted`, the first of two replies | The gateway frees the body with it, and answers 202 from it when `wait_s` ends |
| `Acknowledge` | It shares a frame with the dispatches, and takes about 1% |
| One snapshot per call in a young cluster | Rarer compactions gained nothing measurable above, and lengthen a takeover |
| Trailing defaults of records | msgspec encodes them in one byte each |

## 20,000 calls a second

18 virtual machines with 110 cores and round trips of 3 ms. A Python loop took 3.3 to 10.1 ms on them, so the schedulers got three
of the fastest. Each of the nine members had a machine, because a member writes 15 GB in five minutes: six cores for a first
primary, and four for a standby. There were 18 schedulers, 14 gateways, 12 engine hosts and 14 client processes. The code was c8847f2,
from the second row on with the growing interval. Latencies are the slower client's.

| Run | Duration | p50, ms | p99, ms | Remark |
|---|---|---|---|---|
| At most 3 ms between commits | First 25 s | | 150 to 280 per interval | |
| 1 ms more per commit in flight | 14 s | 72 | 263; 120 to 250 per interval after the first | Half a core of steal time on a primary and a scheduler machine |
| Those two machines host engines and a client: run 1 | 300 s | 67 | 192 | The client with steal time; the other had 128 |
| Run 2 | 300 s | 72 | **1,665** | About 2 s for the first 35 s, then mostly 110 to 200 |
| Run 3 | 300 s | 61 | 129 | |

**The goal holds in two of three runs.** Run 2 had no failover and no warning from a scheduler or gateway. It began seconds after
run 1 had deleted 135 GB, and while files were being copied to the machines. Run 3 also followed a deletion, so the cause is unknown.
The gain of the growing interval rests on those two short runs.

A busy primary ended 1,165 commits a second, each after 12 ms: 6 waiting for a standby, 3.4 for its own WAL, and 1.2 executing.
Primaries took 3.3 to 3.9 cores, tunnels included, and standbys 1.4. Per call, schedulers took 558 µs, gateways 342, engine hosts 291 and
all members 647, and the members wrote 35 KB.

Twice, the processes of a scheduler machine and then of a primary were killed, and stayed down. No call failed.

| Run | p99 before | After the scheduler machine | After the primary |
|---|---|---|---|
| The first row, both kills in its 80 s | About 240 ms | 2.8 s; 290 ms after 10 s, then 180 to 530 | 5.5 s; 215 ms after 15 s |
| After the 300 s of run 3 | About 110 ms | 2.6 s; 160 ms after 7 s, then 130 to 310 | 5.9 s; **still 2.6 s after 18 s**, when the run ended |

**The recovery goal is missed.** The likely cause of the last cell is that a standby with four cores became the primary of a load
that needs 3.3 to 3.9, and could not drain the backlog; it was not isolated. Give every member the size of a primary. Four of a cell's six
schedulers also leave two of them with two shards each; more shards than schedulers would spread that load.
