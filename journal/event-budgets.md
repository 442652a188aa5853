# The CPU time of one event

## Problem

A scheduler's lease lasts 3 s, and its heartbeat waits for the current event. In 0.5.0 an event handled whatever had arrived, so a
backlog caused a takeover, and the next owner met the same backlog. The target is 100 ms.

## Measuring

`experiments/event_time/measure.py COMMAND` prints each role's longest callbacks with their stacks, and its peak memory. uvloop has no
hook around a callback, and its debug mode measures wall time. The tool samples on `SIGPROF`, and tells callbacks apart by the
interpreter's count of context switches. `many_programs.py` is a load for it. All times below are CPU times on a loaded machine of 32 cores.

The fault simulation's `--bursts` counts Python function calls. The count is also the nodes' CPU clock, at 1 µs per call, so the budgets
end at the same points in each replay. Its first run showed that the reads of several commits ended in one event of 185,000 calls.
It omits hosts: a simulated engine plans again for each dispatch of a frame, which was all that it found there.

`--server-bursts` includes hosts, whose servers have 1,024 slots and are other processes. The hosts pause for 1 s as 800 programs start,
and the faults follow: on one seed of three, a burst at a random time gave no host an event of 5,000 calls. Without a connection's limits on
frames and on its handlers' time, seeds 0, 2 and 6 had events of 154,000 to 435,000 calls. With them, seeds 0 and 2 reach 95,000, and seed 4
fails with 109,000, which is an open bug. Each dispatch sorts the waiting attempts of its server, and a connection's frame can hold several of a shard's frames.

## Options

| Option | Result |
|---|---|
| Count requests only, as before | Rejected. Their costs differ by orders of magnitude |
| **A CPU budget in the driver, checked after each item** | Chosen. It also bounds kinds of work that nobody has measured |
| The same budget inside the shard | Rejected on paper: the core reads no clock. It counts items or bytes per commit |
| Handle requests while messages are left over | Rejected on paper. A retry would pass the `Unsubscribe` of its first request. Requests follow a *round* of messages |
| Queue an `Unsubscribe` again at the end of the backlog, as before | Replaced. A result or a probe's answer could come between it and its request. It is now attached to that request |
| Make a dashboard query wait for its scan | Rejected on paper. After 1 s the shard counts as unreachable, so the query gets the previous scan |
| Query usage only by tenant | Rejected on paper. A gateway starts 50 queries per second, so further tenants share one query for all |
| Yield after each tenant of the fleet's usage response, as before | Failed at 250,000 tenants: the responses overlapped, and the gateway took 2.9 GB. Requests now share one |
| Freeze the measurements of idle tenants | Rejected on paper. Each change of a tenant would have to thaw it. The pass takes steps of 2,000 |

## Results

| Case | Longest event before | After |
|---|---|---|
| A result with 1,000 deleted follow-ups | 31,279 ms | 36 ms, and 101 ms at a load average of 99 |
| 50 usage polls per second, 25,000 tenants | 13,263 ms, 3,909 MiB | Under 100 ms once it serves, 190 MiB |
| The policy's measurement of 25,000 tenants | 163 ms | Not among the longest |
| A resize's list of 40,000 live programs | 110 ms | Not among the longest |
| The first commit after a takeover of 15,000 open calls without IDs | 1,707 ms, 1,266 MiB | 147 ms, 609 MiB |

With 40,000 programs of 25,000 tenants under polls, half of them deleted during a store outage, a takeover and a resize, the longest
events of a scheduler, a gateway and a host take 56, 32 and 29 ms. The scheduler peaks at 241 MiB, and only the faults move a shard.

With ten times as many, the polls move no shard either. The scheduler then has events of 240 ms and takes 1.9 GB, and the gateway 440 ms and
566 MiB. A takeover of that size had an event of 2.5 s, in two loops that now take steps. The run that would have measured that change reached
its timeout first, as did the resize of that size, at about 400 programs per second.

The first commit after a takeover rewrote each program to log that its gateway was lost, which a new owner assumes anyway.

## Cost

A scheduler's CPU time per call at 1,500 calls/s, in three simultaneous pairs of `plas bench --api native`:

| Change | Without it, µs | With it, µs |
|---|---|---|
| Budgets and rounds in the inbox | 452, 456, 436 | 465, 451, 448 |
| Steps in the shard, and usage by tenant | 452, 363, 376 | 453, 366, 375 |

## Garbage collections

Collections of 120 to 230 ms were the next longest events. CPython counts allocations less deallocations, so its threshold does not bound a young
generation: that has every live object since the previous collection. A node now collects the young generations every second, and after a growth of 20,000 objects.

Reference cycles that outlive such a collection need a full one, which CPython cannot divide. It runs once the allocated blocks have stayed above 1.5 times
their minimum for five minutes. That bounds the garbage, and adds no pause to a shorter burst. A lost shard causes one too, as before.

| Option | Result |
|---|---|
| A growth of 400,000 in hosts and 50,000 elsewhere, as before | 159 ms in a host under 8,192 retries |
| Only a lower threshold | Rejected on paper. After a steady period, the first collection still visits all open streams |
| `gc.freeze` every second, without a collection | Rejected on paper. It costs nothing, but short-lived cycles would wait for a full collection |
| **Young collections by time and by growth** | Chosen. At most 66 ms under those retries, and 6 ms at 150 streams/s |

| Case | Longest event of a scheduler, ms | A gateway | A host |
|---|---|---|---|
| A host's crash under 8,192 calls in long chains, two runs | 75, 66 | 45, 28 | 243, 80 |
| A backlog behind full servers | 46 | 35 | 90 |
| Bodies of 30 MB, three runs | 21 in the first | 67, 89, 89 | Under 20 in the first |

None of the longest is a collection. The 243 ms were a frame of dispatches, most of it in the model of a server's cache, in a run in which the host also took half as much
CPU time again. An earlier run had a scheduler's event of 141 ms for a request, which did not recur. The 89 ms join the chunks of a body.

The young collections take 1.2% of a host, 0.9% of a scheduler and 0.5% of a gateway. A full one took 20 to 50 ms at 150 streams/s. Forced full collections found no cycle per call
under streams, disconnecting clients or failing requests, only those of a removed server and of a failed canary.

## What remains above 100 ms

No attempt was made at these. With 15,000 open calls, none caused a takeover.

| Event | Size | Time |
|---|---|---|
| A host's snapshot | 7,500 attempts in one shard | 270 ms |
| A gateway's lost connection | 15,000 waiting calls in one shard | 140 ms |
| A commit with the checkpoints of simulated engines, which its size omits | 2,048 calls of 10 KB | 150 ms |
| The first compaction after a takeover | 400,000 programs | 880 ms |
| The index of usage at a takeover | 250,000 tenants | 740 ms |
| The choice of the tenants whose measurements are logged | 250,000 tenants | 120 ms |
| The balancer's plan | 1,100 engines in one shard | 490 ms |
| The response for all tenants' usage | 250,000 tenants | 540 ms |
| A node's first read of its configuration, before it serves | 25,000 API keys | 330 ms |

## All overload cases together

A model's 13 overload cases ran on 78d12cf4, four at a time. All passed. The longest event in CPU time, and the peak memory:

| Role | Longest event, ms | Above 100 ms | Memory, MiB |
|---|---|---|---|
| Scheduler | 70 | At its start, with 25,000 keys in the configuration: 226 | 399 |
| Gateway | 99 | The same: 328 | 713, with a buffer of 1 GiB |
| Engine host | 81 | The same: 291. Two events of a handover with 96 streams of log probabilities: 136 | 537 |
