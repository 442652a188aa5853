# A call's path behind a proxy

## Problem

The *path* is a call's time outside its shard's queue and its server. On the [target fleet](target-fleet-rerun.md) it explained the whole gap to the simulation.
[turn-latency](turn-latency.md) had cut a turn's first call to two commits, but only for a *first send*. The supplied proxies set `X-Plas-Request-Id`, so that
any request can be a resend. Behind them a first call still took six serial commits and a follow-up three, each after up to 12 ms of [interval](commit-interval.md).
No benchmark on one machine had sent that header. Now all that send stock requests do.

The runs below have HAProxy, replicated PostgreSQL, one gateway, one shard, three hosts and 111 unsaturated servers on one machine, with 88 streamed calls/s
of 470 KB. One call in seven starts a turn. Each variant has its own fleet, and those that are compared ran at the same time.

## Changes

Each gain is the rise of the median when only that change is taken out, in one run beside the complete code. The load average was 60 to 70 on 32 cores,
which doubled every path, so the gains are upper bounds. CPU times are of the whole fleet, and differences below 0.3 ms are noise.

| Change | Gain, ms | CPU per call | Why it is safe |
|---|---|---|---|
| A possible resend gets the session's hint too | First call 43 | 0.5 ms less | A successor has the same keys in the call index as the first program. A request with a parent is [excepted](bugs/resend-misses-successor.md) |
| A follow-up to an *exclusive* successor needs no read | Follow-up 14 | 0.8 ms less | See below |
| A request for a program that is not in memory is handled on arrival, and starts its lookup | First call 17, with the next row | Noise | A lookup names the acquisition, which a deposed primary with other commits lacks |
| That lookup starts at the hint, and a shard keeps its answer | First call 4; 1 on a quiet machine | Noise | A transaction that writes one of the keys discards the answer |
| A first call's admission and result end the interval | First call 12 | Noise; 88.9 commits/s against 89.8 | Only the timing changes |
| A host reports a first call's first token and result at once, and probes the model during its output | First call 7, first token 4 | Noise | A probe that starts after the first output has always sufficed |

**Exclusive successors.** A successor's ID holds the digest of its first call, so no other request names it before it exists. A request that names it later reaches
another program only after a refusal or through a resize. While the successor has been in memory since its start, without a refusal and under one slot map,
its own history therefore decides whether a call is new. A session's first program has no such proof, because any request of the session names it.

**Borrowed intervals.** Ending an interval early adds commits, without a bound under a flood of new programs. So later intervals repay the time. Each lasts at most twice as
long, and the debt is at most four intervals. Follow-ups pay for that with about 2 ms at the median and 4 ms at the p90.

The scheduler's three changes are off without real servers, above 75% of a core, and while commits take over 20 ms. On [the fleet](fleet-path.md) a primary that was short of CPU time
took 110 ms per commit, and there any further query lengthens every path.

## Result

The path of a turn's first call in ms, p50 and p99, beside 0.5.0. **The targets, ratios of 0.25 and 0.35, were missed.**
Commit a2bd4d3c and 0.5.0 ran alternately on an otherwise idle virtual machine with 32 cores:

| Run | First call, 0.5.0 | Now | Ratios | Follow-up, 0.5.0 | Now | Millicores of scheduler, gateway, hosts and store, 0.5.0 | Now |
|---|---|---|---|---|---|---|---|
| 1 | 85, 107 | 27, 42 | 0.32, 0.39 | 46, 67 | 38, 178 | 238, 232, 436, 583 | 314, 285, 525, 462 |
| 2 | 89, 112 | 27, 40 | 0.30, 0.36 | 49, 74 | 39, 66 | 296, 273, 518, 651 | 318, 286, 529, 479 |
| 3 | 92, 121 | 31, 48 | 0.34, 0.40 | 52, 76 | 42, 74 | 331, 297, 566, 717 | 353, 323, 594, 533 |

That machine became slower from run to run: the same servers took 385 to 507 millicores. The follow-ups' p99 of 178 ms is unexplained.
On a shared machine, with both versions at the same time, the ratios follow the load:

| Load average | 0.5.0 | Now | Ratios |
|---|---|---|---|
| 14, without the lookup at the hint and the early probe | 85, 115 | 23, 46 | 0.27, 0.40 |
| 28 | 92, 124 | 31, 50 | 0.34, 0.40 |
| 35 | 93, 130 | 30, 57 | 0.32, 0.44 |
| 36 | 99, 157 | 35, 77 | 0.35, 0.49 |
| 44 to 115, eight runs | 100 to 301, 157 to 964 | 36 to 168, 81 to 889 | 0.35 to 0.56, 0.52 to 0.92 |

In the runs at 28 to 36, the fleet took 6 to 8% less CPU time than 0.5.0: 10 to 16% more in the scheduler, and 30% less in the store. That includes all other changes of 0.6.0.

At the load average of 14, a follow-up took 35 instead of 46 ms. The medians of the first call's steps there add up to 21 ms:

| Step | ms |
|---|---|
| Client and HAProxy, which buffers the body | 1.6 |
| Gateway hashes the history; round trip for the hint | 1.3 |
| Gateway translates and sends the whole prompt | 3.0 |
| Lookup, now off the path | 1.0 |
| Admission and placement; commit | 1.2; 1.9 |
| Dispatch and assembly on the host | 2.1 |
| New connection, and the server's parsing | 2.0 |
| End of the stream, until the scheduler has the result | 1.3 |
| Result; its commit and the gateway's probe | 1.2; 2.9 |
| Delivery to the client | 0.7 |

No step waits for a timer any more. About 20 wakeups of 8 processes remain, and on a busy machine each waits for a core, whereas 0.5.0 hid such waits in its intervals.
The tail also has page faults: a heap that grows by a huge page stops its process for 5 ms on this VM.

With the proxy's headers, `plas bench --mock-servers` took 7.2 ms of CPU time per call, and 7.4 without them, in one pair.

## Not built

| Option | Why not |
|---|---|
| Handle every call's messages on arrival, and flush every result | A follow-up waits for timers in 17 of its 35 ms. It needs a commit per event instead of per interval, and one-call programs set the p99 |
| Send the probe that precedes a result [without an ID](retries-without-ids.md) beside its commit, or skip it for a started stream | It costs 0.8 ms here. Either widens the window in which a gateway's failure repeats a call |
| Keep connections to servers open | All of the time between the start of a request and the server's parsed body is 2.0 ms, most of it the server's. The close ends a polled stream without a poll |
| A faster translation | Of 1.3 ms with warm caches, decoding takes 0.6, hashes 0.3 and joining 0.25. The rest of its 2.3 ms is cold caches |
| Translate the whole prompt while the hint travels | It hides one round trip, but keeps a second copy of each body that waits for a shard |
