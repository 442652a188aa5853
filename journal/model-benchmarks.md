# Benchmarks with a model per call

## Problem

The tools treated a fleet's models as one, and a recording split a program by model. Nothing could measure one owner per program.

## What a call costs alone

| Rule for a parent from another model | Outcome |
|---|---|
| Its context is cached | Not built: no fleet can achieve that, so every switch would count as slowdown |
| Only the prefix is cached | Not built: a conversation that alternates would pay for its whole history at each call, which hides real delay |
| The start that the call's model has processed by then is cached (kept) | On idle engines, random programs in two models take their `alone_s` within 0.1% |

## Sizing each model

The slowdown belongs to programs, so no model has a target of its own. `plan` grows the models in proportion to their
service, and then shrinks each in turn. The result is a local minimum. The proportion alone overbuilds a steady model
beside one that has a burst. A search over all combinations was not built: each point is a whole simulation.

## `mixed-models`

16 engines, four periods, seeds 101 to 103, with no tuning.

| Policy | Load 0.55 | Rejected | Load 0.60 | Rejected |
|---|---|---|---|---|
| `plas` | 2.54 to 2.59 | 0% | 2.79, 2.83, 3.48 | 0.06%, 0.10%, 0.59% |
| `thunderagent` | 5.08 to 6.69 | 0% | 23.4 to 27.4 | 0% |
| `thunderagent`, each program counted in all of its models | 13.6 to 30.6 | 9 to 15% | 146 to 202 | 40 to 51% |

The last row was a defect of the baselines: the small model applied its own engines' limit on live programs to every program
that had called it. With that defect, on one seed at 0.55, `thunderagent-merged` gave 112 and `fcfs-admission` 417. Those two were
not repeated. A run of `fcfs` was stopped unfinished, and `autellix` was not run.

In the worst run of `plas`, all 48,133 rejections were of programs without a result. `swing` at 0.55 gives 2.42 to 2.43, as in 0.4.0.
A live replay on 6 + 2 engines (two periods of 300 s, time scale 3, stopped at 1,200 s) gave 2.11 against 2.16 in simulation, and
`plas check` found no violation in its 29,207 calls.

## Where the excess at 0.60 comes from

The large model's queue reaches the limit of admission. Prefill beyond the calls' new tokens, for seed 103:

| Calls | Count | Million tokens |
|---|---|---|
| Large, extending an older call than the last, mostly after a side call | 171,000 | 302 |
| Large, extending the last call | 434,000 | 227 |
| Small, at a switch (unavoidable) | 7,500 | 108 |
| Small, after a side call in the same model | 7,500 | 76 |

Two causes seemed likely. A context counts as active only for `idle_grace_s`, even while its program runs a call in another model.
And a call without a parent releases the program's other contexts in its own model. Removing each did not help, in one run of three
periods on 3 + 1 engines, in which the large model's load is 0.61:

| Variant | Rejected | Mean completion, s | Prefill |
|---|---|---|---|
| Unchanged | 3.1% | 338 | 1.38x |
| A context stays active for up to 60 s while its program is | 4.9% | 373 | 1.37x |
| No context is released before its program ends | 5.0% | 344 | 1.36x |

## A scale on the model's own service

The figures above are near a cliff: after the batch class had landed, seed 103 scored 15.5, with 1.6% rejected. Once more than 1% of the
programs are rejected, their retries set the p99.

A trace of the large model's policy showed that foreground calls took 0.58 to 0.62 of its engines at a peak, against 0.54 in `swing` at 0.65.
The service scale was a quantile of the service of all models, with a floor of three median programs, and that floor decided:
`foreground_share = 0.33` gave the same scale. The large model serves more of a program's start than of its end, so it got more than its share of foreground work.

The quantile now counts the model's own service, and the floor its share of the median program. One model's scale is unchanged.

| Load 0.60, four periods | Short p99 | Rejected |
|---|---|---|
| Seed 103, before | 15.5 | 1.62% |
| Seed 103, own quantile and no floor (a prototype) | 2.87 | 0.20% |
| Seeds 501, 502 and 503, as built | 2.69, **34.4**, 2.85 | 0%, 1.96%, 0.46% |

## Contexts in the other model

With a backlog, the large model did 0.53 of useful work, against 0.57 in `swing`. Twice as many of its pauses were over 40 s, though a side call
adds only 43% more delays. The small model had seemed to have no backlog, but held it inside its engines: 110 to 140 calls each, at a third of the cache.
An engine runs large background contexts first, so a side call of 3,000 tokens ranked last, while the 30,000 tokens that waited for it were evicted.

Each row is one run on 3 + 1 engines, seed 1, load 0.60. *Useful* is the large model's service without recomputes.

| Change | Useful | Rejected programs | Short p99 | Kept |
|---|---|---|---|---|
| None | 0.538 | 202 | 48.8 | |
| A: a background call ranks by its program's contexts in all models | 0.546 | 93 | 7.91 | Yes |
| B: such a call is a foreground call with 20 s of slack | 0.554 | 106 | 8.68 | No: more foreground work for no fewer rejections |
| B, with a context released when another model continues it | 0.554 | 104 | 8.33 | No |
| B, with watermarks of 0.73 and 0.90 | 0.557 | 60 | 3.33 | No: they would change every other row |
| B, with a `restore_watermark` of 0.60 | 0.543 | 139 | 27.1 | No |
| A, and a context stops counting as load during a call in another model | 0.554 | 35 | 3.26 | Yes |
| The same, with that release | 0.558 | 34 | 2.98 | No: one run, and a conversation that alternates would lose its context |
| The same, with a `foreground_share` of 0.33 | 0.553 | 71 | 6.09 | No |

The second rule is the opposite of the earlier guess, which kept such contexts active for longer. As built, this run gives 3.45, with 43 rejections.
On 16 engines, seed 502 went from 34.4 with 1.96% rejected to 3.83 with 0.57%. Fresh seeds 601 to 603 give **3.44** (0.58%), 2.78 and 2.80 (none).

## What stands in the way

`experiments/model_limit.py` bounds the large model's load at 0.63 to 0.64, with full caches, the best fixed retention of idle contexts and no promotions.
Seed 502 offers it 0.605, which is 95% of that. In that run, as shares of its engines' time:

| | Peak | Trough, with a backlog |
|---|---|---|
| Service, with recomputes | 0.64 to 0.71 | 0.62 to 0.67 |
| Recomputes of foreground calls | 0.03 to 0.05 | 0.01 to 0.02 |
| Recomputes of background calls | 0.00 to 0.03 | 0.05 to 0.08 |
| Recomputes of promoted calls | 0.00 to 0.09 | 0.00 to 0.08 |

The bound leaves out the promotions, which the progress bound requires of every queued call. The queue's minimum therefore still grows, from 50 calls
to 348 in the next period, and admission rejects at the third peak. The slowdown target is then 2.85, so half a percent of rejections takes the p99 beyond 3.
The target is thus missed on about one seed in three, though no bound excludes it. A higher `max_queue_load` would only hide this for four periods.
A host tier removes those recomputes; that was not measured.
