# The target fleet again

The [first runs](time-budget.md) left three misses untraced. One machine reproduces a shard at its full size, which explains most of two of them.

## Why the live p99 was twice the simulated one

One shard of 111 servers ran the peak at load 0.50 on one machine, with a load average of 30 to 60. The simulation had the same 2,644 short programs. Commit c4edbb39:

| Short programs' slowdown | p50 | p90 | p99 |
|---|---|---|---|
| Simulated | 1.39 | 1.93 | 3.3 |
| Live | 1.50 | 2.24 | 3.98 |
| Live, less each call's time between its client and its server, outside queues | 1.42 | 2.03 | 3.23 |
| Simulated, plus that time | 1.47 | 2.21 | 4.15 |
| Simulated, plus 60 ms per call | 1.44 | 2.02 | 3.56 |

- **Not the policy under sharding.** Without the path, the live shard equals the simulated one. Two more runs, on a busier machine, gave 4.99 and 4.83, and 3.55 and 3.09 without the path.
- **Not the overload.** Both complete 92 to 94 calls per second, and the long programs wait.
- **The path.** A fifth of the short programs are one call that takes under a second alone, with a history of 300 to 700 KB. The path's median was 79 ms, and its p99 0.28 s.
  On 99 machines those were 139 ms and 3.7 s. A p99 within 10% needs a path of about 60 ms, without a tail.

## The stall after a zone's loss

180 servers in three network namespaces, with three shards at load 0.33, reproduced it: 4 of 23,542 calls stalled for 35.5 to 58.7 s beside their waits in the shard and their prefills.
All four were streams on a lost host, which got their error after 30 s, as designed. Each resend then had a first attempt without any work, which lasted 6 s,
the timeout for a full server, or once 28 s. The old measure counted such an attempt as a stall, and also any wait before the loss. The runner now traces each stall, and divides it.

## The gateway's buffer

Writes of the three store members in the last minute of the peak, in MB/s, for one shard and one gateway, one run each:

| | Writes | The gateway's memory, MB |
|---|---|---|
| A buffer of 4 GiB | 7.9 | 1,453 |
| The default of 1 GiB; a sampled stream frees its body at its first output | 24.9 | 874 |
| Also, a body is compressed after a wait of 10 s, once bodies fill a quarter of the buffer | 6.7 | 560 |

Freeing alone was not enough, because the waiting calls hold about 800 MB at the end of the peak. A tenth of the calls wait for 10 s, and compressing one takes 2 ms and saves two thirds.
The library's result keeps an allocation of the input's size, so it is copied. A higher threshold for storing would not have sufficed, and a larger default would need more memory on every gateway.

## The questions for the full size

Written before the run. One machine has neither the 36 by 36 connections between gateways and shards, nor 8,000 resends at once.

1. Do 4,400 calls per second fit in 64 cores, with default settings?
2. Does any call stall for over 35 s after the loss of a zone, beyond its waits for a server, and why?
3. How much of the path's tail remains when gateways and schedulers do not share a machine's tunnel?

## The answers

Commit 242a1e66, one run each on 135 virtual machines, in 46 minutes. **All three targets are still missed.**

| | Target | First runs | Now |
|---|---|---|---|
| Calls per second and busy cores at the peak | | 3,341 on 60.3 | 3,342 on 58.3 (3,320 simulated) |
| The same with faster servers | 4,400 on 64 | 4,874 on 71.3, at 1.6 times the speed | 4,228 on 69.2, at 1.33 times; 4,341 on 69.1 in the last 30 s |
| `gateway.buffered_bytes`; the stores' writes, MB/s | The default | 4 GiB; 164 | The default; 146 |
| A call's path, p50 / p99, s | | 0.14 / 3.7 | 0.15 / 1.24 |
| The p99 path of the worst engine host, s | | 19 | 1.5 |
| Short p99, against the simulation's | Within 10% | 5.8 and 7.5, against 2.9 and 3.1 | 5.7 against 2.9 |
| Stalls over 35 s beside the shard's queue and the prefill; the longest | None | 90; 54.5 s | 196; 54.2 s |
| The same, counting only time after the loss and outside any wait for a server | None | | 103; 41.7 s |
| Orphaned shards in each of the two zones | | 12 and 0 | 5 and 7 |

The machines were other ones, so no row isolates a change. No shard moved at the peak, so the hold-down was not exercised.

### The peak

| Phase of a call, s | p50 | p90 | p99 | Slowest 1% of short programs, in `alone_s` |
|---|---|---|---|---|
| In the shard's queue | 0.010 | 7.7 | 94 | 0.30 |
| In the host's queue | 0.009 | 0.04 | 0.16 | 0.33 |
| The rest of the path to the server | 0.14 | 0.27 | 0.95 | **3.72** |
| Server: load and prefill | 0.43 | 1.4 | 10.6 | 2.06 |
| The first token's path back (with the clocks' difference) | -0.03 | 0.00 | 0.19 | 0.20 |
| Server: decode | 4.3 | 21 | 84 | 1.45 |
| The final event's further delay | 0.02 | 0.08 | 0.42 | 0.49 |

| Role | Computing | In the kernel | Waiting for a core | Busy cores | ms per call |
|---|---|---|---|---|---|
| 54 engine hosts | 31% | 8% | 5% | 20.7 | 6.2 |
| 36 schedulers | 34% | 6% | 6% | 14.3 | 4.3 |
| 36 gateways | 28% | 13% | 26% | 14.9 | 4.5 |
| 9 store members | | | | 8.3 | 2.5 |

That is 17.4 ms per call, 12 times the [limit](time-budget.md#the-limit). The 36 machines with servers were enrolled after 20.6 s (median), 22.2 s (90%) and 22.5 s, and all workers ended within 0.3 s of each other.
On the 4,762 short programs that were also simulated, the p99 is 5.37 live, 3.00 without the path, and 2.93 simulated. The first calls of short programs have a median path of 0.19 s.
The tunnels and other system time took 73 cores, the hypervisor withheld 31, and each gateway shared two cores with its tunnel, so the network's part is still not separated from plas's.

### The loss of a zone

The partition took up to 2.4 s to reach all machines. The shards had new owners 5 to 10 s after its start. Of 19,497 open calls, 8,862 streams ended in an error.
The traces divide 9,651 stalls with an outage of over 20 s: its median is 31.4 s, and its p99 35.3 s. Of the 103 over 35 s, 98 got their error after 30.1 to 30.7 s, and lost the rest during their resend.
The resends all arrive within a second. One that only joins its running call had text again after a median of 1.2 s, including the client's pause of 0.5 s, and after at most 6.4 s.
The limit is thus the 30 s for which a stream waits for a silent node, which a partition of 20 s needs, plus that burst. Another 325 calls had no text from within 35 s of the loss until the run ended, and have no timing.
387 requests got a 503, those that were traced 90 to 155 s after the loss, and 68 did with the faster servers. All were resent. The runner did not record their error codes.

### Three bugs

| Seen | Cause | State |
|---|---|---|
| One of 24 schedulers exited about 7 s after the loss. Its shards failed over | A retry was bound to a reserved engine of the lost host, which stays in the placement's list until the next batch of engine changes | Fixed |
| One call waited for 361 s, most of it on an idle fleet, until the check gave up and reported P4 | Probably its retry waited for its context on the engine that it avoids, because the store had lost contexts and was not trusted. A policy test reproduces such a wait | Fixed |
| One healthy server left the fleet for 0.6 s, and its 9 calls were restarted | It was prefilling 244,000 tokens for 13 s with no other output. The stall deadline had allowed for at most 1.3 s of prefill. Why the prediction was so low is unknown | Open |

## What stands in the way

- **CPU.** 26 cores are busy at 335 calls per second, and each further call costs about 11 ms. The stream's path through three Python processes [remains](time-budget.md#what-stands-in-the-way).
- **The p99.** Even a constant path of 60 ms gives 3.7 on these machines, against 3.5 with none.
- **The stall.** A shorter wait for silent nodes would break the streams of a 20 s partition, because TCP resumes only after 27 s.
