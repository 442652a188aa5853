# The path on the target fleet

[The last run](target-fleet-rerun.md) left a call's path, its time outside the shard's queue and the server, at 150 ms (p99: 1.2 s). One machine reproduces the median, but not the tail.

## The questions

Written before the runs. One machine has no network, and no room for a cell at its full size beside its clients and servers.

1. On one cell at full size: how much of the path's tail is plas's own, beside a plain relay over the same hops, once each gateway has a machine of its own?
2. On that cell: which errors are the 503s after a zone's loss?
3. On all three cells, with the changes that those answers lead to: is the short programs' p99 slowdown within 10% of the simulation's? Do 4,400 calls per second fit in 64 cores,
   and the idle fleet in 5? Does any call stall for over 35 s after a zone's loss?

## The answers

Commit 015daff2, one run each on 171 virtual machines with 612 cores, and one process of plas per machine. **The zone's target is met, and the other four are missed.**
The machines were other ones than [last time](target-fleet-rerun.md), so no row isolates a change. [call-path](call-path.md), [idle-cost](idle-cost.md), [prompt-pages](prompt-pages.md) and
[stream-failures](stream-failures.md) have the gain of each change by itself.

| | Target | Last run | Now | |
|---|---|---|---|---|
| Short programs' p99 slowdown at load 0.50, against the simulation's | Within 10% | 5.7 against 2.9 | 4.68 against 3.09 | Missed |
| A call's path, p50 / p99, ms | | 150 / 1,240 | 132 / 741 | |
| plas's own part of it, p99, ms | 100 | Unknown | 351 | Missed |
| Busy cores with faster servers | 64 at 4,400 calls/s | 69 at 4,228 | 86 at 4,239 | Missed |
| Busy cores of the idle fleet | 5 | 14.6 | 8.6 | Missed |
| The longest stall after a zone's loss, beside waits for a server, s | 35 | 41.7 | 27.3 | Met |
| Responses with 503 after the loss | Each explained | 387 | 0 | Met; the old ones stay [unexplained](unavailable-responses.md) |

The check reported nothing in 2,596,846 calls of the peak and 737,127 of the zone's loss. No program failed or was rejected, and no request failed at the peak.

### How it was measured

- **A plain relay** runs on every machine. Every 40th body also takes it, through the same proxy to the machines of a gateway, a scheduler and a server. Beyond the gateway, it sends 2 KB for a follow-up.
- **Hops.** Each process logs when it queues and decodes the messages of one call in eight. The relays measure each clock's offset by their shortest round trip. The hooks were 0.1 to 1.3% of a role's profile, and are in the CPU times.
- **plas's own part** is the time inside its processes and their commits, with the store's network. It also has the lag of the simulated server's process, 22 ms at the median for a timer.
  The time between two processes counts as transit, although it includes the receiver's lag.

### The table

The peak at load 0.50, from 360 to 840 s. [time-budget](time-budget.md#the-limit) counts the limits. The simulation has the same 91,069 short programs.

| | Measured | Limit | Ratio |
|---|---|---|---|
| Calls per second, with saturated servers | 3,381 | 3,412 simulated | 1.01 |
| Busy cores; CPU per call, ms | 74.1; 21.9 | 4.7; 1.4 | **16** |
| A call's path, p50, ms | 132 | 10, or the relay's 36 | **13**, or 3.7 |
| Short programs' slowdown, p50 / p90 / p99 | 1.49 / 2.26 / 4.68 | 1.38 / 1.95 / 3.09 | 1.1 / 1.2 / **1.5** |
| The same, with the relay's time in place of each call's path | 1.44 / 2.08 / 3.77 | | 1.22 at the p99 |
| The same, without any path | 1.40 / 2.01 / 3.25 | | 1.05 at the p99 |

| Phase, over machines, s | Half had finished | 90% | The last | Why the last was last |
|---|---|---|---|---|
| Start until its servers are enrolled (54 machines) | 16.4 | 17.5 | 18.0 | All wait for the stores' election and `plas init` |
| The load of 870 s (72 workers) | 870.6 | 870.7 | 871.0 | Arrivals are open loop |
| Reading all results again (36 machines) | 63 | 64 | 64 | No tail |
| Checking 2.6 million calls (36 machines) | 21 | 23 | 25 | No tail |
| A lost zone's shards have new owners (12 shards) | 6.8 | 9.9 | 10.0 | Probably the cell that also lost its primary: four shards came 2.5 s after the others |
| The calls that were open then get text again (16,637) | 8.7 | 38 | 210 | They wait 24 s for a silent node, and then for a server |

| Phase of a call, s | p50 | p90 | p99 | Slowest 1% of short programs, in `alone_s` |
|---|---|---|---|---|
| In the shard's queue | 0.013 | 10.6 | 100 | 0.29 |
| In the host's queue | 0.014 | 0.04 | 0.18 | 0.72 |
| The rest of the path to the server | 0.057 | 0.13 | 0.42 | 0.84, after 3.72 in the last run |
| Server: load and prefill | 0.45 | 1.4 | 10.6 | 2.32 |
| The first token's path back | 0.015 | 0.04 | 0.19 | 0.25 |
| Server: decode | 4.3 | 21 | 84 | 1.94 |
| The final event's further delay | 0.034 | 0.08 | 0.28 | 0.55 |

| Hop of 204,370 traced calls, ms | p50 | p90 | p99 | Mean in the slowest 1% |
|---|---|---|---|---|
| Transit: client, proxy, gateway | 11 | 47 | 317 | **333** |
| Gateway | 1 | 4 | 9 | 2 |
| Transit: submits and their refusals | 4 | 17 | 73 | 26 |
| Scheduler: reads and the admission's commit | **32** | 59 | 134 | 52 |
| Transit: dispatch | 5 | 19 | 65 | 54 |
| Host, until the server has the request | 9 | 33 | 132 | **429** |
| Host, after the last token | 5 | 18 | 69 | 70 |
| Transit: result | 2 | 8 | 34 | 11 |
| Scheduler: the result's commit | **31** | 63 | 150 | 59 |
| Transit: to the gateway | 3 | 10 | 41 | 10 |
| Transit: to the client | 3 | 13 | 167 | **197** |
| **plas's own part** | 88 | 153 | 351 | 612 |
| **All transits** | 38 | 117 | 499 | 630 |
| **The plain relay, there and back** | 36 | 101 | 513 | |

| Role | Computing | In the kernel | Waiting for a core | Busy cores | ms per call | Event loop's lag, p99, ms | Cores when idle |
|---|---|---|---|---|---|---|---|
| 54 engine hosts | 41% | 9% | 3% | 26.9 | 8.0 | 40 | 1.8 |
| 36 schedulers | 45% | 7% | 4% | 18.8 | 5.6 | 27 | 1.8 |
| 36 gateways | 40% | 14% | 12% | 19.6 | 5.8 | 26 | 3.5 |
| 9 store members | | | | 8.8 | 2.6 | | 1.6 |

For the rest of its time, a process waits for requests, commits or tokens. The stores wrote 163 MB/s, and their machines waited for their disks for 2% of the time.
Not counted are the proxies (27 cores), the simulated servers (27), the clients (24), and the tunnels with other system time (107). The hypervisor withheld 31.

### Faster servers

With servers 1.36 times as fast, a new fleet ran for only 250 s, from late in the ramp on. From 150 to 240 s it completed 4,239 calls/s on 86.0 cores, and 4,339 on 85.7 in the last 30 s.
Hosts, schedulers, gateways and stores took 6.8, 6.0, 5.5 and 2.0 ms per call. The median scheduler was busy for 71% of the time. No request failed, and the promises were not checked.

### The loss of a zone

At load 0.33, the partition took up to 3 s to reach all machines. 8,256 streams ended in an error after 24 to 27 s: the proxy closed 5,003, and 3,253 got `stream_diverged`. No other request failed.
Of 8,904 outages of over 20 s, the median was 25.1 s and the longest 27.3 s, also by the last run's measure. With the attempts that a full server returned, one call was over 35 s, at 55 s.
Another 249 calls had no text from within 35 s of the loss until the run ended, so they have no timing. All had a gateway's response by then.
With the waits for a server, 54,619 calls went without text for over 35 s.

## What stands in the way

- **The short p99 is out of reach on these machines.** With the relay's times it is still 22% above the simulation's, and without any path 5%. The relay's tail is its first leg, with 491 of 513 ms:
  the clients' machines lost 14 cores to the hypervisor, and each proxy waited for a core for a third of the time. The step from 3.77 to 4.68 is plas's.
- **The own median is two commits,** of about 30 ms each. Each includes the interval of up to 12 ms and two round trips, and a primary uses about 2 cores for 12 schedulers.
  First calls gained little here: their own part was 81 ms against 88. Their shortcuts are off while commits take over 20 ms, and we did not record how often that was.
- **The own tail is mostly on hosts.** Two of 54 hosts had a p99 path of 2.4 and 2.9 s, against at most 0.81 s. Their machines lost 0.4 and 0.6 cores to the hypervisor, and their loops paused for up to 0.8 s
  in no particular function. Also, 33% of the dispatches still carry the whole prompt, although 14% are first calls, and 3.5% of the calls miss in a host's full cache.
- **The balancer's plan** for 4,000 engines paused its scheduler for up to 0.25 s. Four of the schedulers' six longest pauses were in it.
- **CPU.** The same load took 58 cores last time. We cannot divide that rise between the machines and the code: on one machine, a full shard took 2.0 cores with 0.5.0 and 1.9 with 6df83a45 at the same time,
  with 13% more in the hosts, 11% more in the scheduler and 22% less in the store. 27 cores are busy at 344 calls/s, and each further call costs 15 ms. [No function dominates](idle-cost.md#a-streamed-call).
- **Idle.** The gateways take 3.5 cores, against 0.4 for three cells without proxies on one machine: 72 proxies check each of them. The other roles take 5.2.

## One cell first

1,333 servers on 57 virtual machines, with a shorter peak, before most of the changes. The hypervisor withheld up to 58% of a machine's time.

| Path, p50 / p99, ms | All | plas's own | The result's commit | The relay |
|---|---|---|---|---|
| dd1130f4 | 355 / 1,756 | 285 / 1,313 | 109 / 730 | 30 / 377 |
| ce3f2906, 25 minutes later | 237 / 1,693 | 130 / 1,083 | 44 / 531 | 46 / 683 |

**A primary that is short of CPU time sets every path.** It used about 2 cores at 460 as at 1,070 calls/s, because schedulers commit on a timer. In the first run the hypervisor withheld 1.4 of its 4 cores,
and 18 processes waited for one. At load 0.33, a commit took 106 ms there, and 5.7 ms on the next primary, with 8 of the 12 schedulers left. The full run gave each member 6 cores.
The loss of a zone gave no 503 in that cell either.

| Wrong guess or false report | Cause |
|---|---|
| A regression of the policy: the p99 without the path was 5.5 | 0.5.0 gave the same beside it on one shard. The warm-up lay inside the ramp, and resumed programs start without attained service. The full run used the earlier schedule |
| 66 calls without a result, and one gap in a sequence | The check's polls kept abandoned calls from their cancellation. It now starts 15 s after the load |
| 1,252 overcharges | The checker did not allow a cancelled call's logged bound of recomputes beyond its last ceiling |
| 111 programs failed with 400 | The runner gave a resumed chain the wrong prefix |
