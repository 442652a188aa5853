# Scaling out over machines

## Problem

Show that control-plane CPU per call stays within 1.25 times, and short programs' p99 slowdown within
10%, from 4 to 64 machines of 200 engines, and that the promises hold when machines are killed. Only
then run 1,000 single-core machines. [The last section](#the-published-table-and-the-procedure) has the method.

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

## 1,000 machines in isolated cells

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

## 64 machines as one fleet, with faults and a resize

The harness now sends every client to every cell, a tenth of the programs through chat completions, under
skewed tenants, and adds cells at the peak. Each client checks its own programs, because a program's cell
changes. Gateways ping other cells every 2 s instead of every 0.25 s, and get announcements only on a change or a
ping: at 250 cells of two schedulers that is 500 instead of 4,000 messages per second and gateway (calculated).

The runs were at ec00d91, on two cores, with 780 calls/s per cell. Gateway, scheduler and store took
516 + 732 + 396 µs per call on 12 machines and 704 + 973 + 426 on 64, and the short p99 was 2.39 and 2.42
against a simulated 2.35. Control-plane CPU per call rose 1.28 times from 12 to 64
machines, which misses the goal of 1.25. The engine hosts, which talk to one cell, rose 1.18 times, so part
of it is the machines. The gateways' 1.36 is probably smaller batches per connection; that was not isolated.

- Three of the 16 clients started 50 s early, and their first check had outage times that were 50 s off.
  It reported about 400 reruns and overcharges each. They were checked again with the true times.
- Four `rerun` reports remained. In the two that were traced, a call lost unreported tokens with its host, and
  its next attempt was returned for promotion 120 s after its last *reported* progress. The checker had
  restarted the wait at the ledger's last token. With that corrected, the same records pass.
- The p99 before the faults was computed from the histories, for programs that had time to finish at a
  slowdown of 5 before the kill.

## What grew with the number of cells

`journal/experiments/many_cells.py` runs 2 or 200 real cells on one machine, and measures cell 0 at 122 calls/s.
Other work shared the machine and changed CPU time up to threefold between runs, so each 200-cell run is
compared with a simultaneous 2-cell run. Reads and writes per call come from one run each. Five runs during a
load average above 100 were discarded, because their starved processes made only 0.6 to 5.5 per call.

| From 2 to 200 cells | Gateway CPU | Scheduler CPU | Gateway reads and writes per call | Scheduler's |
|---|---|---|---|---|
| fedb24f, three runs | 1.15, 1.45, 1.43 | 1.47, 1.18, 1.12 | 4.8 to 14.7 | 11.1 to 12.2 |
| fedb24f with the checker's polling | 1.06 | 1.16 | | |
| All changes but the SDK's | 1.34 | 0.93 | 13.0 at 200 | 10.7 at 200 |
| All changes, three runs | 1.08, 1.02, 1.03 | 1.11, 0.97, 1.01 | 5.0 to 5.0 | 11.2 to 11.2 |

The main cause was the SDK: it pinged each gateway that had been quiet for 0.2 s, and with more cells each
connection is quiet for longer. The guess of smaller batches was wrong at this rate, where a frame holds one
call anyway. At 16 cells the growth was only 1.03, so the 1.36 on 64 machines was not reproduced.

| Grew with the fleet | Now |
|---|---|
| SDK pings | At most 100 per second and client. A closed connection is still replaced at once, but at 250 cells a paused gateway is left after up to 5 s |
| SDK connections: each discovery shuffled a cell's gateways, and each order had its own connection | One order per client |
| Gateways pinged every scheduler every 2 s, and reconnected every 0.35 s | 25 cells per 2 s, and any cell that owes a reply. A ping states its interval, from which the scheduler derives its timeout |
| Each commit flushed every connection of the scheduler | Only those with output |
| Each step of a resize was announced to every gateway, which asked every scheduler for the whole map | Other cells hear the start and the end. A gateway asks once per version, also after a redirect |
| Each gateway sent a new model table to every scheduler | It pings, and sends only to those that lack it |
| The coordinator sent each map to every scheduler, and had 64 moves in flight per shard | Only to owners; 1,024 requests in all |
| Every replay worker queried every shard five times in 5 s for the proved bounds | One worker does. The harness enforces `progress_bound_s` instead |

The resize rows come from reading the code, and their gains were not measured separately. The coordinator
still sends a whole map to each cell at each step, which is quadratic in bytes.

## 1,000 machines as one fleet

Commit 60f3dbf; the last section has the table. The run took 448 core-hours, of which 282 were start-up.

| | 12 machines, 8 engines each | 12 machines, 5 engines each | 1,000 machines, 5 engines each |
|---|---|---|---|
| Calls/s per cell | 235 | 149 | 148 |
| Gateway + scheduler + store, µs per call | 896 + 1,270 + 1,048 | 1,024 + 1,608 + 1,626 | 1,301 + 1,714 + 1,470 |
| Engine hosts, µs per call | 1,189 | 1,466 | 1,604 |
| Median and busiest server, % of a core | 53, 78 | 52, 62 | 49, 96 |
| Short p99 before the faults; simulated on 32 cells | 2.15; 2.17 | 2.15; 2.16 | 2.20; 2.16 |

The first small run left too little margin for slow machines, so the reference was repeated with five engines,
while the other machines were starting. At these rates a process wakes for each message, which is why a call
costs more than twice as much as on 64 machines.

- Control-plane CPU per call rose 1.05 times, within the goal of 1.25. **The gateways alone rose 1.27 times.**
  The engine hosts, which talk to one cell, rose 1.09 times. The reference has only four gateways, whose CPU
  time differed 1.9-fold, and one machine's speed changed twofold between runs. The rest was not isolated.
- No shard moved between the start of the peak and the faults. One shard owner was unreachable from about 30
  machines for part of that time, through a fault of the network that was not planned.
- The 100 killed machines had 31 stores. The median outage, until the cell had all its engines again, was 18 s.
  The longest was 49 s, in a cell that lost both schedulers: they took 15 and 25 s to start, and then passed the
  shard back and forth three times in 27 s. Overloaded cores are the suspect; it was not traced.
- A call waited at most 296 model seconds for a token as its client saw it, against the bound of 900.
- The resize waited 40 s for that cell, because it plans and advances only while every shard answers. 42% of
  the moving slots were reassigned when the load ended, so the final sweep ran only beside the check.
- The clients fetch their ledger lines after their own open calls have ended, so no step waits for an idle
  fleet. Servers record their outages themselves. Checking 9 million calls took 40 s.

## The published table and the procedure

These were in docs/scaling.md, and describe commit 60f3dbf.

| Machines of one core | 12 | 1,000 |
|---|---|---|
| Cells, and cells added at the peak | 2 + 1 | 240 + 10 |
| Calls per second; live programs | 298; 1,469 | 35,429; 174,347 |
| Gateway, scheduler and store CPU per call, µs | 1,024 + 1,608 + 1,626 | 1,301 + 1,714 + 1,470 |
| Short p99 slowdown before the faults (simulated: 2.16) | 2.15 | 2.20 |
| Short p99 slowdown of the whole run | 2.46 | 3.93 |
| Machines killed; longest outage | 1; 10 s | 100; 49 s |
| Programs moved; failed; rejected | 1,902; 0; 0 | 34,942; 0; 0 |
| Calls checked; violations | 79,932; 0 | 8,985,213; 0 |

Each size ran once. A cell has three servers with five simulated engines each at time scale 2, a SQLite
store, and a client machine. Every client sends to every cell, a tenth of its programs through chat
completions, and one tenant has half of the clients. The load is 600 s of `swing` at 0.55, from its ramp
on. At the peak, servers lose power for about 10 s while cells are added. The large resize took 145 s, and
outlasted the load. The virtual machines differ up to fourfold in speed, with round trips of 2 ms.

Install the checkout on each machine, with the same `PLAS_FLEET_SECRET`. Use a private network, because
`share` has no authentication. The machines use ports 7000 to 7299.

```sh
step() { python -m scripts.scale_out "$@"; }
step configure --host $HOST --servers $SERVERS --clients $CLIENTS --cells 250 --initial-cells 240 \
  --engines-per-server 5
step share &
step serve --store-directory /var/lib/plas &  # On servers, and again after a kill.
plas init --config scale-out/cluster.toml     # Once.
step generate; step wait                      # On clients, like the next two lines.
step load --api chat --start-at $START & step load --api native --start-at $START; wait $!
step check
plas resize --config scale-out/cluster.toml   # Once, like the kills after $START + 220.
step summarize --start-at $START; step simulate
```
