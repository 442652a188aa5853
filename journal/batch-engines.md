# Batch engines, and batch work during a peak

**Problem.** With the design of [spare-capacity](spare-capacity.md), `rollouts` at 0.60 took 1.17 to 1.29 times as long as on 0.4.0 on stock servers (target 1.25),
at a short p99 of 2.94 to 2.97 (target 3). Every setting that helped one figure cost the other: about 4 s of the batch's mean per 0.1 of p99.

Tuning runs have 4 stock engines and three periods, and score arrivals from 1,200 to 4,800 s. A is seed 11 at load 0.625, and B is seed 13 at 0.615.
Entries are the batch's mean completion in seconds and the short p99. Two runs that differed only in the order of equal engines gave 105, 3.00 and 108, 2.92,
so that much is noise. [experiments/batch_time.py](experiments/batch_time.py) prints the figures.

## Where the time went

On A, an evaluation took 60 s: 3 for admission, 15 in the shard's queue, 15 in the engine's, and 28 to decode. A rollout took 592 s, of which it was queued for 292.
Admission and the assumed outputs of a new tenant were negligible, and no engine idled. Two different limits alternate:

- **During a burst of evaluations,** the step limit. Rollouts pause, and the evaluations' ended contexts evict theirs.
- **Between bursts,** the cache. Contexts of 28,000 tokens fill it at steps of about 2.7 overheads.

| One change on A | Result |
|---|---|
| None | 119, 3.00 |
| Steps of 3.85 overheads on all engines | 93, 3.68 |
| Uncached calls fill 0.90 of the cache instead of 0.78, with a reserve of 10% | 115, 3.05 |
| They fill 0.69 | 129, 3.01 |
| Cached calls get no higher watermark | 135, 2.99 |
| They get the whole cache, and the adapter never holds them | 112, 3.08 |
| The adapter holds them for 12 s | 137, 2.98 |
| They bind 0.5 overheads further | 121, 3.05 |
| The shard binds 0.1 beyond the step limit instead of 0.4 | 124, 3.00 |
| Interactive placement counts 0.7 of the batch load | 114, 3.00 |

Only long steps gain much. They hurt few programs: the median slowdown stayed at 2.25, and the slowest ones have three calls and no tool delay.

## The design

Calls with under 7 s of slack avoid up to half of the engines, and the shard binds batch calls there up to 2 overheads beyond the step limit.
The engines needed no change, because they already pace prefills by the slack of the calls that they run. Long programs drift to the batch engines at
their compactions and recomputes, at no cost.

- The count keeps the foreground load of the others below 0.65, and scales with the batch's intensity.
- If the others' steps reach the slowdown target, a surge spills over. A batch engine with a call without slack has the ordinary limit again.
- A former batch engine is avoided until its steps are short. Its interactive load is the lowest, so it would otherwise get every new program.
- Batch engines alternate in the pool's order, because a placement compares 16 consecutive engines.

That alone raised the p99: the other engines got twice the foreground prefills, which no step limit paces. All of the slowest programs had arrived on a peak.
The step limit there now falls from 2.85 to 2.43 overheads as their foreground load goes from 0.15 to 0.5.

| Each row adds to the last | A | B |
|---|---|---|
| Before | 119, 3.00 | 112, 2.98 |
| Batch engines | 100, 3.14 | |
| Steps of 2.63 on the others | 108, 2.92 | |
| Watermarks of 0.88 and 1.0, a reserve of 12%, and no hold of cached calls | 100, 2.97 | |
| The limit by foreground load, and the backlog rule below | 101, 2.96 | 109, 2.90 |
| The adapter holds cached calls for 1 s again (chosen) | 104, 2.90 | 109, 2.88 |
| The same without batch engines | 118, 2.97 | 115, 2.90 |

A slope of 0.8 instead of 1.2 for that limit, a margin of 0.25 instead of 0.4, and long steps of 1.2 instead of 2 overheads were all within the noise.
Batch engines for up to 80% of the pool gave 110, 2.95 in the third row. On 16 stock engines, whose count has finer steps, seed 11 gives 98, 2.82, against 92 s on 0.4.0.

| Other kinds, 4 engines and one seed | Before | After |
|---|---|---|
| `flash-crowd` at 0.30 beside a batch load of 0.30, built-in | 104, 2.82 | 98, 2.82 |
| Outputs of 8,000 to 32,000 tokens at 0.27 beside `swing` at 0.30, stock | 511, 2.61 | 536, 2.70 |

Long outputs lose a little. They fill the cache before the steps, so batch engines give them nothing, and the lower limit on the peak remains.

I expected no gain, because large contexts cannot fill long steps. That holds between bursts, but 87% of the programs arrive in one.

## During a long peak

On the peak of a four-hour swing, batch work kept about 0.08 of the engines' time while 20 to 45 interactive calls per engine waited, against 8 to 25 without it.
Admission closed only at a queue load of 0.05, first calls could fill the cache, and each completion admitted another program.
Above 6 waiting interactive calls per engine, no batch program is now admitted, and only cached batch calls bind. A small batch load also gets steps of
2.43 overheads instead of 2.53.

| `swing` at 0.34 with a period of four hours, stock, seed 11 | Short p99 | Interactive mean, s | Queued per engine | Batch mean, s |
|---|---|---|---|---|
| No batch work | 2.36 | 168 | 3.2 | |
| 31% more work, before | 2.64 | 213 | 8.0 | 247 |
| Steps of 2.43; only cached calls bind above 3 waiting calls | 2.55 | 200 | 6.3 | 570 |
| Also no admission, both above 4 | 2.54 | 194 | 5.6 | 708 |
| Both above 6, and the other changes (chosen) | 2.52 | 197 | | 687 |

The batch now waits out the peak, as its class says, and does the same work. A limit of 4 cost `rollouts` about 4 s, because short peaks reach it.
The rest of the rise is the length of the steps: short programs' median slowdown rises about as much, from 1.42 to 1.69.

## Fresh seeds

[The manual](../docs/policy-benchmarks.md#batch-work-and-floods) has seeds 601 to 603, which ran once, after all tuning. Stock servers take 1.14, 1.11 and 1.24 times as long as on 0.4.0.
The third seed is the heaviest, and meets 1.25 with no margin. There the backlog of rollouts outlasts the troughs, and the cache limits it, which long steps do not change.
Its p99 of 2.84 leaves about 6 s that a higher step limit could gain.

## Probing for slots

Beside 400 workers of one tenant on two live stock servers, 8 sessions had a first-token p99 of 1.5, 3.1, 3.1, 4.1 and 5.7 s, against a limit of 5.
I blamed a backlog of prefills, because the adapter's predictions omit the decodes of their steps. Counting those gave 0.9, 1.5 and 4.9 s, so that was wrong.

The servers' gauges showed 128 running requests and 3 waiting ones at each slow call. vLLM does not state its slots, so the adapter probes for 25% more
30 s after it has seen a full server. Excess requests filled the probe, and a foreground call queued behind them inside the server, where nothing displaced them.
The adapter now remembers the batch size at which the load reports showed a queue, until a report shows more, and a foreground call displaces spare requests down to it.
Five runs then gave 0.2 s each. From 150 to 450 s, the workers completed 1,717, 1,815 and 1,817 calls, against 1,801 to 1,840 before, and 1,941 to 1,944 alone.
Simulated servers have no load reports, so no simulated figure changes.

The sessions' very first calls, before that measurement starts, still wait about 25 s. The workers' calls had started as foreground calls while their tenant was alone, and keep their slots.
