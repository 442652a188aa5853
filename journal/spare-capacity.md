# The batch class, floods and weights

**Problem.** Under pure least attained service, a flood of one-call programs always looks new. Beside 400 such workers, 8 sessions
waited about a minute for a first token, even at weights of 1,000 to 1, because weights acted only through rejections. The flood also
lowered the service scale, so that everybody else's short programs looked long.

Tuning runs have 4 engines, three periods and one seed, so compare only within a table. The machine was shared, and the
policy's placement changed meanwhile. [experiments/spare_capacity.py](experiments/spare_capacity.py) has the floods and the bound.

## One mechanism

Batch calls and the calls of a tenant above its share are two classes after the background. They share a queue, a placement and
the engines' rules. Their load is kept out of the counts that other placement reads, so that needed no change.

## Batch placement

`rollouts` at 0.60 on built-in engines. Times are the batch's mean completion, in seconds. Without the class, 0.4.0 has a short p99 of 3.86.

| Each row adds to the last | Short p99 | All | Evaluations | Rollouts | Batch prefill |
|---|---|---|---|---|---|
| 0.4.0 | 3.86 | 83 | 31 | 487 | 1.14x |
| The background's watermarks; wait while any interactive call does; queue load 0.02 | 2.43 | 317 | 270 | 674 | 1.37x |
| No such wait; watermarks of 0.97; queue load 0.1 | 2.43 | 204 | 93 | 1,060 | 1.82x |
| Instead, first calls up to 0.9, and large cached contexts paused last | 2.43 | 178 | 77 | 954 | 1.51x |
| First calls up to 1.0, and steps of up to 2.8 overheads | 2.44 | 139 | 64 | 717 | 1.18x |
| Steps of 2.7, also for background calls ahead of a batch call | 2.72 | 127 | 61 | 636 | 1.20x |
| Steps of 2.63 (chosen) | 2.68 | 131 | 63 | 655 | 1.21x |
| Steps of 2.53 | 2.58 | 150 | 69 | 772 | 1.34x |

Steps of 2.7 raised the p99 of a four-hour swing at 0.30 by 0.31, and those of 2.53 by 0.24. Nothing else made evaluations faster than 60 s:
steps of 3.6, a watermark of 1.3, and a lower step limit for rollouts while evaluations wait each only made rollouts recompute.

The rest is mostly the class itself. At the peak, interactive programs take 0.56 of the 0.63 that the cache allows, and 0.4.0 served
evaluations ahead of all long interactive programs. A fluid bound with a perfect cache and known sizes is 39 s, so it does not exclude 1.25 times
0.4.0 here. It does for bursts that fall on the peak: 166 s against 81 s, where 0.4.0's p99 is 14.8. Ranking young batch programs before
the interactive background might close the gap, but class would then no longer precede attained service, so it was not built.

## Batch admission

A limit on the backlog alone failed over a store, where interactive calls wait at almost no queue load: 160 batch calls per engine stayed queued
through a peak of an hour, and a stock server runs a promoted call to its end. First calls now queue only up to a minute's batch throughput.

Claude Code at 0.33 with a period of four hours, 16 stock engines on `shared-cache-ssd`, and 32% more work. Without it, the p99 is 2.12 to 2.16.

| Each row adds to the last | Short p99 |
|---|---|
| As without a store, but 0.1 below `restore_watermark` | 2.60 to 2.72 |
| At most 0.1 s of prefill in a server | 2.57 |
| Admission by throughput | 2.52 |
| 0.2 below the watermark, and no engine with calls that have little slack | 2.49 |
| Steps of 1.83 overheads | 2.45 |

Batch programs have slots of their own. Inside the common limit they would have kept the published bound, but rejected interactive programs.

## Long outputs

Placement first counted only prompts. 600 batch calls with 1,000 tokens of prompt and 16,000 to 32,000 of output then took almost every slot of
two stock engines, and outgrew their caches and steps together. Admission took those bindings for throughput and queued more, which were promoted.
A spare call now counts its tenant's length-weighted mean output, and admission counts completions. The two were not measured apart.

| Beside `steady` at 0.50, one seed | Short p99 | Longest interactive wait | Batch calls completed in 1,400 s |
|---|---|---|---|
| No batch work | 1.75 | 4 s | |
| Prompts only | 210 | 1,085 s | 169 |
| With expected outputs | 3.17 | 437 s | 145 |
| Over `shared-cache-ssd`, prompts only | 185 | 744 s | 210 |
| Over `shared-cache-ssd`, with expected outputs | 2.64 | 292 s | 141 |
| `small-cache`, with expected outputs within 40% of the cache (chosen) | 2.50 | 110 s | 118 |

Without that limit, built-in engines preempted the whole wave once it had outgrown its estimate, and completed none of it. With it, they complete 95.

The same job in the interactive class gave the other tenants a p99 of 263, and got 204 of their 599 programs rejected, because the fluid queue
learns of a call's service at its end. A limit on the expected outputs of a tenant's running calls gives 2.86 and no rejection. With the floods' condition
of dominance it lapsed after the burst (195), and without the 40% it gave 136. It applies only to outputs far above the shard's mean, so a fleet of reasoning models keeps its whole cache.

The mean starts high, because the first wave of long outputs is bound before any has ended. `max_tokens` alone would idle the fleet for clients that
set none. On `rollouts` with 4 stock engines, the p99 stays at 2.5, and the batch's useful work goes from 1.15 to 1.13 engines.

## Floods

Max-min fairness over all service is wrong for `swing`: at its peak, the largest tenant's share would not even cover its short programs.
Only young calls are therefore divided, in a fluid fair queue that ordinary traffic leaves empty. Three false alarms needed more conditions:

- One long call, or one program with a hundred subagents, is no flood.
- An overload by everybody is none either. The largest tenant took all of its delay: `wide-fan-out` went from 3.2 to 46, `equal-length`
  from 6.9 to 15, and `flash-crowd` from 2.8 to 3.2. With the condition of dominance they give 3.23, 6.74 and 2.73.
- A flooding tenant's backlog got 3.6% of the others' programs rejected (p99 23). Its own limit of 0.04 gives none, and 3.26.

Excess calls may take longer steps than batch calls. At 2.43 overheads, the cost model gives the 400 workers 65% of their throughput alone.
The price is that the others' p99 beside `renaming-tenant` is 2.8, where the smaller service scale of 0.4.0 gave 2.5.

## Weights

Two tenants with weights 3 and 1 each offer a load of 0.9. Figures are service ratios per minute.

| Design | One-call programs | `swing`'s programs |
|---|---|---|
| Attained service over weight, and the flood rule | 2.8 to 3.3 | 1.0 to 2.5 |
| Also, a waiting tenant below its share makes others yield | 2.7 to 3.3 | 0.9 to 2.8 |
| Also, a small backlog for a tenant above its share | 2.6 to 3.3 | 3.8 to 16 |
| Also, a call's advance charge decays | 2.9 to 3.5 | 2.7 to 3.2 |

Promotions ignore weights, so a deep backlog gave the light tenant a third of the engines. Calls that were stuck in an engine had counted as
service for as long as they were bound. Recomputes do not count either: with them, the ratio of useful work was 2.6 for large contexts.

## Fresh seeds

These runs have 16 engines unless stated, and precede the rules for long outputs. Afterwards the tuning run gave 2.66 and 133 s, against 2.68 and 131 s.

| `rollouts` at 0.60, seeds 201 to 203 | Short p99 | Batch mean, s |
|---|---|---|
| 0.4.0, built-in | 3.84, 3.96, 3.93 | 89, 103, 87 |
| Built-in | 2.65, 2.66, 2.66 | 126, 164, 127 |
| 0.4.0, stock | 4.28, 4.39, 4.37 | 87, 98, 84 |
| Stock | 2.49, 2.50, 2.48 | 274, 419, 191 |

Stock servers are far from 1.25 times. Their recomputes leave almost no spare capacity at this load, and 13 to 44% of the batch programs are
rejected at least once. Steps of 2.93 took evaluations from 80 to 70 s at a p99 of 2.58 in the tuning run, and were not tried on other traffic.

On a built-in engine, preempted calls with outputs of 24,000 tokens kept their outputs in the cache, and blocked each other and background calls:
none of 110 ended in 1,400 s. Dropping those outputs for any earlier rank, and running the longest first, gave 133 completions.

Live, the 400 workers completed 714 and 722 calls in 130 s beside the sessions, whose first tokens had a p99 of 2.0 and 1.0 s. Alone they completed 738 twice,
and 807 and 846 on 0.4.0. Calls end in waves of about 250, so these counts depend on the window's phase. The difference alone is unexplained.
