# The CPU time of an idle fleet, and of a call

**Problem.** The idle target fleet took 14.6 cores, against a target of 5. At 4,228 calls/s it took 69, against 64 at 4,400. The fixes of 0.6.0 had
also made a streamed call [6% dearer](cost-of-0.6-fixes.md). **An idle cell now takes 0.41 of its former time, where the target needs 0.34. Both targets per call are missed.**

A model took all figures, on a shared machine with 32 cores and load averages of 20 to 110. They are CPU times, and only pairs that ran at the same time compare well.

## Idle

One cell at full size, without proxies: 12 schedulers, 12 gateways, 18 hosts, 1,332 servers and a replicated store. Millicores, in three simultaneous pairs:

| | Hosts | Schedulers | Gateways | Store | Sum |
|---|---|---|---|---|---|
| d8e64f20 | 1,605; 1,583; 1,474 | 830; 839; 797 | 180; 181; 171 | 530; 544; 499 | 3,145; 3,147; 2,941 |
| e45e55fe | 408; 429; 382 | 373; 402; 366 | 130; 147; 133 | 361; 353; 320 | 1,272; 1,331; 1,201 |

Most of the time went into wakeups with cold caches, and not into the jobs themselves. Each row below is one run, and adds to the rows above it.

| Change | Hosts | Schedulers | Gateways | Store |
|---|---|---|---|---|
| None | 1,758 | 900 | 186 | 677 |
| KV events and load reports wait for activity. An idle server's probe runs every 1.5 s instead of 0.5. Schedulers poll a store with a primary twice a second instead of ten times, and the position file waits for events. Members prepare their status query, and etcd has one thread | 674 | 729 | 164 | 383 |
| Pings and ticks fall on multiples of Unix time, and a heartbeat runs no commit loop | 582 | 637 | 129 | 399 |
| A host's stream timer runs only with streams, and pings share the frames of heartbeats | 405 | 451 | 125 | 358 |
| Gateways share one sample of statistics, and the database's size is read every 10 s | 408 | 373 | 130 | 361 |

No heartbeat became rarer. Every probe still opens a new connection, and a server with a request is checked as before. Two things take longer: an idle server's crash shows after
up to 1.6 s instead of 0.5, unless a request finds it first, and a scheduler can notice the loss of its primary 0.4 s later, which is still within the election.

### What stands in the way

- **Health checks.** Each proxy opens 2.3 connections a second to each gateway. A check took 516 µs, and 430 without the wait for the proxy's close, which is now skipped. For the target fleet's 72 proxies,
  that predicts about 2.5 cores beside the 3.9 of three cells. The intervals set the time in which a lost gateway is avoided.
- **Probes** are about a third of a host. A new adapter must be known within 2 s, and a probe on an open connection [misses a replaced server](bugs/probe-reaches-replaced-server.md).
- **Heartbeats** between all pairs are most of the schedulers' and gateways' time.
- **The store's members** count their failover in ticks of 0.1 s.

| Not kept | Why |
|---|---|
| `TCP_DEFER_ACCEPT` | 400 instead of 430 µs per check, but a stopping gateway would reset connections whose request is on its way |
| Aligned ticks in the members' supervisors | The election simulation would depend on the machine's clocks, and a test failed in the run that had them. We expected about 10 millicores |
| Half as many heartbeats between a host and a shard without its engines | Not built. We estimate 100 millicores. A new owner times a host's silence by those pings |
| Waiting for ZeroMQ's descriptor after every poll | 4% of a busy host, so it now waits only after four empty polls |

## A streamed call

`plas bench --mock-servers --api messages --rate 150`, without the proxy's headers, which 0.5.0's client does not send. Three simultaneous pairs, in µs per call:

| | Host | Scheduler | Gateway | Store | Sum |
|---|---|---|---|---|---|
| 22118884 | 2,601; 2,499; 2,227 | 1,136; 1,271; 1,098 | 2,418; 2,322; 2,025 | 641; 589; 447 | 6,795; 6,682; 5,798 |
| e45e55fe | 2,941; 2,778; 2,471 | 1,433; 1,352; 1,112 | 2,490; 2,302; 2,178 | 613; 561; 405 | 7,477; 6,992; 6,166 |

The one large regression was [the bound of recomputes](bugs/recompute-bound-visits-all-requests.md): with it, the host took 1.49 times the time of 0.5.0, and now 1.11 to 1.13. The remaining 5 to 10% has no
single cause. `list_parts` is 1% of a host, and `Deliveries.select_messages` did not show in a profile. First calls now get frames and commits of their own, and each result waits for a probe.

These changes were not timed singly. The shares are those of their role's profile before the change.

| Change | Share |
|---|---|
| A busy server's three timers run in its host's poll ticks | Up to 7 wakeups per server and second |
| A change of a server's confidence by under 2% is not reported, so its shard keeps all costs | Up to 6% of a scheduler in a server's first minutes |
| One sample of statistics for all gateways | 4% of a scheduler |
| A small frame is encoded in one call | 3 to 5% of a scheduler |
| A pattern reads vLLM's metrics, and each tenant's salt is kept | 2% of a host |

With stock agents of 470 KB behind HAProxy, at 97 calls/s on one gateway and shard, d8e64f20 took 1,498, 1,469 and 1,577 millicores in three pairs, and the code beside it 1,502, 1,449 and 1,572.
That code also had the shorter path of first calls, whose cost these changes offset.

**A fifth less per call is out of reach this way.** Under `perf`, 62% of a host, 71% of a scheduler and 41% of a gateway are the interpreter, and 15 to 26% the kernel. No Python function has over 7% of a host or a scheduler
on the fleet, apart from the choice of an engine with 12%. Larger batches would [save more](wakeup-pacing.md), but they lengthen the path that the same round shortens.

## A second attempt

Streams of 122 KB through the Messages API at 150 calls/s, with a client and servers written in C, and without the proxy's headers. Three runs of all three rows at once, in µs per call:

| | Host | Scheduler | Gateway | Store | Sum |
|---|---|---|---|---|---|
| 22118884 | 3,664; 3,623; 3,756 | 1,690; 1,684; 1,766 | 2,746; 2,634; 2,687 | 717; 687; 716 | 8,817; 8,628; 8,926 |
| 4eb0a47a, which has the [bounded collections](event-budgets.md#garbage-collections) | 3,967; 3,937; 4,136 | 1,785; 2,055; 2,086 | 2,810; 2,688; 2,742 | 749; 697; 704 | 9,311; 9,378; 9,667 |
| With the changes below | 3,925; 3,866; 3,954 | 2,015; 2,032; 2,027 | 2,847; 2,680; 2,756 | 733; 692; 704 | 9,520; 9,269; 9,440 |

**The target is still missed, by 6 to 8%.** The p99 of the added time to the first token was also above 0.5.0's in each run: 83 to 185 ms for 4eb0a47a, against 58 to 131. That was not investigated.

| Change | Result |
|---|---|
| A host's cache bound reads no clocks, and a progress report builds no generators for absent tool calls | Kept. 1 to 4% of a host in five pairs |
| A scheduler skips empty probe lists and checkpoints, one `contain_errors` and the hash of an `Enum` | Not kept. Between 3% less and 13% more in five pairs |

Per call, a scheduler makes 1,970 function calls instead of 1,420, and a host 2,660 instead of 2,280, for about as many frames and commits. A sampled profile divides the difference as follows.
Each part belongs to a fix.

| Added work | Share of the role's time on 0.5.0 |
|---|---|
| Scheduler: early output and lookups, for first calls and probes | 5% |
| Scheduler: inbox rounds and CPU budgets | 4% |
| Scheduler: the count of shared prefixes in idle contexts | 2% |
| Scheduler: deliveries of results, and prompt pages | 3% |
| Host: the bound of recomputes | 3% |
| Host: the order of output parts, and the loader of prompt pages | 3% |
