# Spacing of commits

At a few hundred calls a second per scheduler, a commit every 3 ms held one or two calls, and its fixed
cost dominated the store's CPU. A long fixed interval would slow an idle cluster for nothing, so the
interval follows the message rate: none below 200 messages/s, then the time for 24 messages, at most 10 ms.
(The figures below are from a target of 64; throughput.md says why it was lowered.)

CPU µs per call, three alternating runs on a machine that was fully loaded by other work, which inflates
every figure. The engine host did not change, so it shows the drift.

```
plas bench --rate 700 --gateways 1 --schedulers 1 --engine-hosts 1 --workers 1 --duration-s 10 --warmup-s 4
```

| Change | Store | Scheduler | Engine host |
|---|---|---|---|
| Fixed 3 ms | 497, 523, 526 | 360, 376, 362 | 299, 299, 281 |
| Rate-based interval | 441, 387, 380 | 377, 333, 350 | 293, 262, 277 |
| Rate-based interval, second series | 459, 447, 392 | 390, 378, 315 | 300, 295, 259 |
| The same, blocking the event loop during the interval | 437, 425, 384 | 332, 330, 321 | 289, 285, 269 |

The interval by itself saves about a quarter of the store's CPU and almost none of the scheduler's, which
was a wrong guess: the scheduler still woke for each message. Blocking the loop by itself saves about 10% of
the scheduler's. Added latency did not change beyond the noise.

## Streams on real servers

[commit-path](commit-path.md) later shortened the interval to 2 ms. At 300 streamed calls/s a commit then held two calls again. These are single runs on a
shared machine; the rows of a pair ran at the same time. CPU is in µs per call.

| Interval | Store | Scheduler | Added first token, p50 ms |
|---|---|---|---|
| At most 2 ms | 843 | 1,457 | 30 |
| At most 8 ms, by the message rate | 614 | 1,285 | 30 |
| 15 ms | 270 | 1,327 | 68, with many supplied prompts |
| 15 ms, blocking the loop meanwhile | 267 | 1,267 | 69, likewise |
| 12 ms, and previews relayed at once (chosen; no pair) | 309 | 1,301 | 34 |

The rows after the second also have a costlier placement. With real servers the interval is now 12 ms, about one of their steps. Previews need no commit, and
waiting for the interval had cost a first token about 14 ms more, so a frame with previews is handled at once, after the earlier messages of its connection.
A first attempt let such frames pass those messages, and each gap in the frame numbers started a new generation.

Otherwise the interval is the mean duration of a commit, within 2 and 12 ms. That replaces the count of commits in flight, which grew too slowly for a busy PostgreSQL.
