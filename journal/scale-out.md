# Scaling out over machines

## Problem

Show that control-plane CPU per call stays within 1.25 times, and short programs' p99 slowdown within
10%, from 4 to 64 machines of 200 engines, and that the promises hold when machines are killed. Only
then run 1,000 single-core machines. `docs/scaling.md` has the method and the current figures.

## Arithmetic, and a wrong guess

`swing` offers about 4.5 calls/s per engine on average. The plan was time scale 2 or 3 with cells of
800 engines, from an assumed 700 µs per call for all roles. A pilot at 4dd0f13 refuted it:

| Cell | Calls/s | Store CPU | Store µs per call |
|---|---|---|---|
| 3 single-core machines, 600 engines | about 350 | 32% of a core | about 900 |
| 2 four-core machines, 400 engines | about 1,250 | 64% of a core | about 500 |

At these rates a process wakes for one or two calls, so the fixed cost per wakeup and per commit
dominates, and the single SQLite process would not have carried a larger or accelerated cell with
any margin. So the runs use real speed, cells of 400 engines, and only the ramp and the peak of the
period. Halving the period instead was tried on one machine and rejected: at load 0.6 the shard
queues stayed empty, so it would have measured an easier scenario.

Clients send to all cells, not to their own, because that is the one thing that grows with the fleet.
It shows: gateway CPU per call rose by 9% from 2 cells to 32 in the second run, and by 16% in the
first, while scheduler and store stayed within 8%.

## First run: a miss

Commit 02babe6, 3 cores on every machine.

| Machines | 4 | 16 | 64 |
|---|---|---|---|
| Control-plane CPU per call, µs | 1,018 | 1,079 | 1,082 |
| Short p50 / p99 slowdown | 1.94 / 3.69 | 2.00 / 3.82 | 2.01 / **5.01** |
| Scored short programs unfinished | 0 | 0 | 694 |
| Peak live programs of the worst cell | 31,228 | 31,817 | 38,390 |

All 32 clients saw a p99 between 4.94 and 5.10, so the cause was on the servers. Four of 32 cells had
8% to 24% more live programs than the typical 31,000, and their engine hosts often logged that they
were behind the model. A store's machine ran four busy processes and the network tunnel on 3 cores;
some task was waiting for a core 20% to 28% of the time, and the worst machine had four to nine times
the stolen time of the seven others sampled. One slow cell of 32 holds 3% of the programs, which is
enough to set the p99, and a larger fleet is more likely to contain one.

## Second run

Commit 31cebb9, the same workload files, 6 cores with the store and 4 without: p99 3.49, 3.08 and
3.46, CPU per call 1,153, 1,180 and 1,190 µs. Waiting for a core fell to 7% to 11% on the machines
sampled. The commit changed together with the cores, so the gain is not that of the cores alone.

The 16-machine fleet was 12% *better* than the smallest, so one run cannot resolve 10%: which
machines a fleet gets matters more than its size. The simulator gives 2.71 for the same cut of the
workload. The gap was not traced; commit latency and stolen time are the suspects.

What this leaves open is real: programs are hashed to cells, so nothing moves load away from a slow
cell, and admission does not see control-plane lag.

## Third run

Commit 7032e8c, with the store's log and the retuned policy, on 5 and 4 cores: p99 2.52, 2.52 and 2.60, and
1,137, 1,073 and 1,124 µs. The gap to the simulator fell from 14-29% to 5-9%, with a core less per store.
In the simulator only stalls of 5 s or more reproduced the old gap, so the old store's writes are the
suspect, but it was not run alone. A whole period at all three sizes would have cost about 350 core-hours.

## Checking

The first rehearsal reported 616 overcharges. The ledgers had been copied while the calls that were
open at the end of the load were still running; `export` now waits until the cell is idle. A full
peak with ledgers would be about 2 GB per cell, and kills would distort the slowdown, so the promises
are checked in a separate 80 s run. The ledgers were on a disk that the power loss spared, so
overcharges stay checkable. In that run the servers reported waits of up to 30 s without a token,
where the checker saw 20 s; both are far below the bound of 240 s, and the difference was not traced.

At 02babe6 the kill runs on 4, 16 and 64 machines checked 84,035, 334,831 and 1,348,020 calls with no
violation. Only the 16-machine run was repeated with the log.

## 1,000 machines

The arithmetic came from 12 single-core machines with the same layout:

- Load 0.15 took the store's machine to 90% CPU before the call rate had reached half of its steady
  value, so the load is 0.06, or 237 calls/s per cell.
- A cell writes 330 MB of store and about 550 MB of evidence in ten minutes, so no retention is needed
  and every result can be read again.

That predicted 79,000 calls/s, and the run made 79,224, at 0.97 times the small fleet's CPU per call.
The stores ended at 318 to 365 MB. No shard moved before the power loss, although some machines
reached 97% CPU. Only machines without a store were killed, because a store's machine also held its
client's history; the smaller fleets cover the loss of stores.

The run shows little that could have grown with the fleet, since each client stayed in its own cell. A
client that addressed all 333 cells would send less than one call per second to each, so heartbeats
would have been most of its traffic.

## One fleet, with faults and a resize

The harness now sends every client to every cell, a tenth of the programs through chat completions, under
skewed tenants, and adds cells at the peak. Each client checks its own programs, because a program's cell
changes. Gateways ping other cells every 2 s instead of every 0.25 s, and get announcements only on a change or a
ping: at 250 cells of two schedulers that is 500 instead of 4,000 messages per second and gateway (calculated).

`docs/scaling.md` has the runs, at ec00d91. Control-plane CPU per call rose 1.28 times from 12 to 64
machines, which misses the goal of 1.25. The engine hosts, which talk to one cell, rose 1.18 times, so part
of it is the machines. The gateways' 1.36 is probably smaller batches per connection; that was not isolated.

- Three of the 16 clients started 50 s early, and their first check had outage times that were 50 s off.
  It reported about 400 reruns and overcharges each. They were checked again with the true times.
- Four `rerun` reports remained. In the two that were traced, a call lost unreported tokens with its host, and
  its next attempt was returned for promotion 120 s after its last *reported* progress. The checker had
  restarted the wait at the ledger's last token. With that corrected, the same records pass.
- The p99 before the faults was computed from the histories, for programs that had time to finish at a
  slowdown of 5 before the kill.

The run on 1,000 machines was not repeated. The earlier one was at load 0.06, in isolated cells, on a store
design since replaced.
