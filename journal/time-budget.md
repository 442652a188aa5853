# Where the time goes in the target fleet

The main job at full size: 4,000 stock servers of three models over a shared KV store, three PostgreSQL cells in three zones, and stock agents that stream
and resend recorded Claude Code histories. [docs/scaling.md](../docs/scaling.md#the-target-fleet) has the setup and what the runner simulates.
[A later run](target-fleet-rerun.md) traces this one's misses. Each run took place once, on virtual machines whose speeds differed threefold and whose traffic passed through user-space tunnels.

One machine carries about 150 of those servers, so it could not answer two questions. Four machines told what a call costs on idle cores, which sized the full run.
The full size told whether the peak fits in 64 cores, what grows with the numbers of hosts, shards and gateways, and how long the loss of a zone stalls a call.

## The limit

A relay that writes each stream every 110 ms needs these operations for the mean call: 438 KB, 423 tokens and 74 writes.
`journal/experiments/relay_limit.py` measured them on three of the machines, and these are the medians.

| Operation | Each, µs | Per call, ms |
|---|---|---|
| Receive the body from the client, and send it to the server | 158 | 0.16 |
| Hash it | 10 | 0.01 |
| Read the server's stream, and write the client's | 2.4 + 10.6 | 0.96 |
| Scan each token's event | 0.24 | 0.10 |
| Two commits, each with a message to the primary and to both standbys, and the replies | 6 × 13 | 0.16 |
| **Sum** | | **1.4** |

The limit of a program's time is that of the simulation, in which the same policy runs the same sampled programs and a message takes no time.
The limit of a call's path through plas is five round trips of 2 ms: the request, two commits with their replication, and the dispatch.

## The table

Commit 96ce675e at load 0.50, from 360 to 840 s of the run, which is the swing's peak. *First run* is e3d6e693, before the changes [below](#what-broke-and-what-changed).

| | Measured | Limit | Ratio | First run |
|---|---|---|---|---|
| Calls per second, with saturated servers | 3,341 | 3,360 simulated | 1.01 | 3,100 (3,150 simulated) |
| Busy cores of plas and its stores | 60.3 | 4.7 | **13** | 63.0 |
| CPU per call, ms | 18.0 | 1.4 | | 20.3 |
| A call's time outside its queue and its server, p50, ms | 139 (80 before the ramp) | 10 | **14** | 137 (79) |
| Short programs' slowdown, p50 / p90 / p99 | 1.53 / 2.53 / **7.5** | 1.38 / 1.95 / 3.14 | 1.1 / 1.3 / **2.4** | 1.49 / 2.51 / 5.8 (1.33 / 1.77 / 2.94) |
| That p99 with `alone_s` floored at 2 s | 2.95 | 2.43 | 1.2 | 3.26 (2.04) |

| Phase, over machines | Half had finished | 90% | The last | Why the last was last |
|---|---|---|---|---|
| Start until its servers are enrolled, s (36 machines) | 21.7 | 22.7 | 23.0 | All wait for the stores' election and `plas init` |
| The load of 900 s, s (72 workers) | 900.6 | 901.0 | 901.7 | Arrivals are open loop, so lateness shows in the calls below |
| Reading all results again, s (18 machines) | 86 | 90 | 92 | Each waits for its longest open call |
| Checking 2.7 million calls, s (18 machines) | 14 | 20 | 38 | A slower machine: 2 of its 6 cores were stolen |
| A lost zone's shards have new owners, s (12 shards) | 4.4 | 8.3 | 8.3 | Probably the cell whose primary was lost: its leases expire only after the election |
| The calls that were open then get text again, s (16,002 calls) | 12.8 | 40.4 | 170 | They wait 30 s for a silent gateway or host, and then for a server |

| Phase of a call, s | p50 | p90 | p99 | Mean of the slowest 1% by first token | By time in plas's path | Slowest 1% of short programs, in `alone_s` |
|---|---|---|---|---|---|---|
| In the shard's queue | 0.011 | 9.5 | 97 | **124.7** | 12.7 | 0.45 |
| In the host's queue | 0.008 | 0.04 | 0.12 | 0.17 | 2.4 | 0.80 |
| The rest of the path to the server: upload, commits, prompt | 0.13 | 0.41 | 2.7 | 0.46 | **4.4** | **10.5** |
| Server: load and prefill | 0.44 | 1.4 | 10.6 | 0.85 | 1.4 | 1.65 |
| The first token's path back | -0.02 | 0.05 | 0.57 | 0.02 | 0.28 | 1.06 |
| Server: decode | 4.4 | 21 | 87 | 8.8 | 9.7 | 1.44 |
| The final event's further delay | 0.017 | 0.07 | 0.72 | 0.05 | 0.73 | 0.48 |

The two paths of the first token are split by two machines' clocks, which differ by tens of milliseconds. Their sum is exact.

| Role | Processes | Computing | In the kernel, mostly sending | Waiting for a core | Idle | Busy cores | Busy share p50 / p90 / busiest | ms per call |
|---|---|---|---|---|---|---|---|---|
| Engine hosts | 54 | 32% | 7% | 2% | 59% | 20.9 | 0.38 / 0.43 / 0.51 | 6.3 |
| Schedulers | 36 | 37% | 7% | 17% | 38% | 16.0 | 0.44 / 0.51 / 0.65 | 4.8 |
| Gateways | 36 | 30% | 13% | 20% | 38% | 15.4 | 0.43 / 0.50 / 0.52 | 4.6 |
| Store members, of 4 cores each | 8 | 16% | 9% | | 73%, and 2% on disk | 8.0 | 0.62 cores; a primary 2.05 | 2.4 |

Shares are of each process's wall time, from its CPU times and `schedstat`. An idle process waits for requests, commits or its servers' tokens, in the proportions of the calls' phases.
Only the stores use a disk, at 20 MB/s each. The ninth member's machine was lost during the run, unplanned, and no call failed. The ledger of the check is 3% of an engine host.
Not counted are HAProxy (20 cores), the simulated servers (23), the clients (21), and the tunnels with other system time (75, of which 39 on the machines of the gateways and schedulers).

### Why the last were last

- **The slowest calls** belong to long programs, which wait for a server by design. At 680 s, 26,000 calls waited. The longest wait was 412 s.
- **The slowest short programs** take 0.3 s alone, and lose 3 s on the way to their server. Two slow machines explain much of that.
  One of 18 client machines had 2 cores stolen and 20 times the retransmissions of the others. Without its programs the p99 is 5.6.
  The calls of three engine hosts had a p99 path of 18 s, against 1.6 s for the median host. They are the hosts of two shards in the cell of the slowest scheduler machine,
  which took 2.3 times as long for a fixed loop and had 18 times the retransmissions. The scheduler itself was never saturated, and nothing moves a shard away from such a machine.
- **All other calls** have a p99 path of about 1.6 s at the peak, against 0.17 s before the ramp in the first run. It is not the store: in that run a commit took about 12 ms, and 0.6% took over 100 ms.
  The tunnel of each gateway's machine used a whole core, and a client machine dropped 46,000 packets in its tunnel's queue. We did not separate that from plas's own delays.
- **A perfect network would still miss the target of 10%.** Adding the median path of 0.14 s once to each simulated program raises the p99 from 3.14 to 3.98.

## The promises

| Run | Calls checked | P1 to P5, reruns, streams, models | `overcharge` |
|---|---|---|---|
| First peak | 3,155,462 | No violation | 7 of 416,359 programs |
| Second peak | 2,664,834 | No violation | 30 of 375,998 |
| Loss of a zone | 634,952 | No violation | 3 of 140,270 |

Every answer's token counts were checked too. In the second peak 19 programs got a 429, and retried. No program failed in any run.
The 14 overcharges of that run that we looked at were each one request's grant, in a program whose known calls had all completed. A client learns a call's ID only with its first output,
so these are probably calls that were open, and still held their grant, when the load stopped. We did not confirm it. Two of the last three were cancelled calls with two lost attempts, of which the checker allows one.

## The loss of a zone

One run at load 0.33, with the fix [below](#a-shard-that-no-scheduler-could-keep). At 180 s, a minute into the peak, a third of the store members, schedulers, gateways, hosts and servers were cut off and then lost power.
A third of the sessions lost their stored context. **The target of 35 s is missed.**

| | |
|---|---|
| Calls that were open; streams that ended in an error and were resent | 16,002; 8,303 |
| A call's longest time without text, less its waits in the shard's queue and for its prefill: p99 / p99.9 / longest | 31.5 / 33.9 / **54.5 s**; 90 calls over 35 s |
| The same with those waits: p99 / longest | 92 / 180 s; 33,450 of 582,105 calls over 35 s |
| Calls per second before; in the first 30 s; afterwards | 2,324; 998; 1,640 to 1,880 |
| Short programs' p99 slowdown over the whole run | 23, against 6.2 in a simulation that loses only the servers (1,229 programs, an earlier commit) |

The remaining servers are as saturated as in a peak at 0.50, and they recompute the lost contexts, so long programs queue by design. A simulated fleet completes 1,490 calls/s in the first 30 s and about 1,950 afterwards.
The 90 calls were not traced. All 12 orphaned shards went to schedulers of one zone, because ties are broken by name.

## Beyond the peak

With servers 1.6 times as fast and load 0.50 on them, the fleet completed **4,874 calls/s on 71.3 cores** (14.6 ms per call), and 5,105 in its last 30 s. The promises were not checked.
Such a stream has 39 events instead of 74, and the run was too short for the longest calls, so 4,400 calls/s on servers of the normal speed would cost more: about 79 cores at 18 ms.

The schedulers and their machines were closest to a limit: each scheduler was busy for 59% of the time and waited for a core for 21%, beside a tunnel that used a whole core. While the running programs were being resumed with whole histories,
the rate fell from 3,855 to 3,125 calls/s, and the p99 path rose to 8 s. Afterwards the median path was 0.26 s. The short p99 was 24. No program was rejected or failed, and no shard changed its owner.

## What broke, and what changed

| Found | Change | Gain by itself |
|---|---|---|
| The supplied HAProxy configuration corked every part of a stream | `option http-no-delay` | 200 ms off the first token |
| Previews became nearly one write each between 36 shards and 36 gateways | [Few frames](stream-cost.md), before the first run | Not measured here |
| A shard's 111 engines were on 24 hosts, so nearly every dispatch carried the whole prompt: 490 KB per call left the machines of the gateways and schedulers | `--engines-per-shard`, with three hosts per shard | Over the peak, 360 KB per call against 430. The hosts' caches of 2 GiB were full |
| 100,000 open calls hold 43 GB of bodies. Beyond 512 MiB per gateway, calls are stored, and the stores wrote 736 MB/s and filled 19 GB per member in 18 minutes | `gateway.buffered_bytes` of 4 GiB | 164 MB/s against 486 over the peak |
| A call takes four descriptors in HAProxy, whose limit of 20,000 was reached at 800 s of the first run | Two proxies per machine | The first run's last 4 minutes had paths of up to 16 s |
| **One cell's shards changed owners for six minutes** ([below](#a-shard-that-no-scheduler-could-keep)) | Engine changes in batches; hosts wait for further shards | 20.5 s to 0.7 s |
| The checker reported the documented charge of a real server's cancelled call, and calls that a full server's host had returned | It models both | |

The second run also had 54 instead of 72 hosts, a [new placement](deadline-placement.md) and [fewer pauses](stream-cost.md), so the columns above do not isolate these changes.

### A shard that no scheduler could keep

In one of three starts, a shard served a moment before the others. Every host had by then waited over 4 s for its own shards, so they attached 2,160 engines to that one.
Those loans ended 30 s later, all at once. Each removal recomputed the costs of all engines, which took 20 s in all (measured afterwards, on a busy machine), and the owner lost its lease.
Its successor got the same engines and stalled too, and each stall moved the successor's other shard. Two shards were unavailable for the whole run, and no promise was checked in it.
Additions had been batched already. Now every change is, and after an outage of all shards a host gives the others 1.25 s to follow the first.

## What stands in the way

- **CPU.** An idle fleet takes 14.6 cores, for probes, heartbeats and statistics. The rest is spread thinly: no Python function has over 10% of a role. Each call passes three Python processes,
  at 74 previews each, and a process at 40% load handles few messages per wakeup. Twice the limit needs a stream path that avoids the scheduler, in compiled code.
- **Statistics** cost 8% of a scheduler, because each gateway samples each shard of its cell, and each sample visits all live programs. Hundreds of SDK clients that connected at once for the check saturated schedulers with them.
- **The tail** needs a network without tunnels to be judged, and shards that leave a slow machine.

## The trial

300 servers on four 8-core machines, at 5d97593f: 227 calls/s on 7.2 cores, or 32 ms per call (engine hosts 14.5, schedulers 6.4, store 5.7, gateways 5.2). That predicted 96 cores.
Its profiles led to the changes of the stream path. A rehearsal with 150 servers on one shared machine had measured only that machine, whose load average was 146.

We had expected 4,400 calls/s. That is the rate at which saturated servers would complete this recording's mean call, of 0.59 s. At the peak, 14% of the calls start a turn instead of 6%,
and prefill its cold history, so a call takes 0.75 s, in the simulation too.
