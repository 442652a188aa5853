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
