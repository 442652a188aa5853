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

- **Not the policy under sharding.** Without the path, the live shard equals the simulated one. A second run, on a busier machine, gave 4.99 and 3.55.
- **Not the overload.** Both complete 92 to 94 calls per second, and the long programs wait.
- **The path.** A fifth of the short programs are one call that takes under a second alone, with a history of 300 to 700 KB. The path's median was 79 ms, and its p99 0.28 s.
  On 99 machines those were 139 ms and 3.7 s. A p99 within 10% needs a path of about 60 ms, without a tail.

## The stall after a zone's loss

180 servers in three network namespaces, with three shards at load 0.33, reproduced it: 4 of 23,542 calls stalled for 35.5 to 58.7 s beside their waits in the shard and their prefills.
All four were streams on a lost host, which got their error after 30 s, as designed. Each resend went to a server that was too full to start it, and returned
to the shard after 6 s, or once after 28 s. The old measure counted such an attempt as a stall, and also any wait before the loss. The runner now traces each stall, and divides it.

## The gateway's buffer

Writes of the three store members in the last minute of the peak, in MB/s, for one shard and one gateway, one run each:

| | Writes | The gateway's memory, MB |
|---|---|---|
| A buffer of 4 GiB | 7.9 | 1,453 |
| The default of 1 GiB; a sampled stream frees its body at its first output | 24.9 | 874 |

## The questions for the full size

Written before the run. One machine has neither the 36 by 36 connections between gateways and shards, nor 8,000 resends at once.

1. Do 4,400 calls per second fit in 64 cores, with default settings?
2. Does any call stall for over 35 s after the loss of a zone, beyond its waits for a server, and why?
3. How much of the path's tail remains when gateways and schedulers do not share a machine's tunnel?
