# The baselines and their settings

## Problem

A gain over a badly tuned baseline means nothing. Each published policy was reimplemented on the same
engines and swept at the reference point: `swing`, load 0.55, 16 `small-cache` engines. The objective was
short programs' p99 slowdown, among settings that finish every program.

Unless stated, the figures are single runs on seed 1, which the published results do not use. They come from
`plas sweep swing --seeds 1 --policies NAME:PARAMETER=X,Y`. "One period" adds `--periods 1`, which costs a
quarter and flatters every policy, because no arrivals follow the peak. A cell is p99 slowdown / mean
completion in seconds.

## `fcfs` (one period)

| Setting | Result |
|---|---|
| Published routing, 8,192 tokens, 128 sequences (**default**) | 17.7 / 268 |
| 512 tokens; 32 sequences; both | 40.2 / 374; 26.3 / 305; 42.4 / 415 |
| `balance_abs_threshold` 32; 8 | 17.5 / 268; 18.9 / 292 |
| `cache_threshold` 0.6 | 17.9 / 270 |

No setting helps beyond noise: the cache thrashes, and prefill is four times the minimum. The gateway's
prefix tree is approximated by the program's last engine plus a table of the first four messages.

## `fcfs-admission` (one period)

| Setting | Result | Refused |
|---|---|---|
| 90% of the cache, retry after 5 s (**default**) | 76.4 / 210 | 33% |
| Retry after 1 s; 20 s | 76.0 / 214; 76.9 / 210 | 34%; 31% |
| 512 tokens | 78.4 / 216 | 34% |
| 70%; 100% of the cache | 124 / 271; 60.7 / 204 | 41%; 28% |

The 90% is part of this baseline's definition, so it stays. 100% would not change its rank.

## `autellix`

The paper gives no boundaries or quanta. The default has eight levels from 0.25 s, doubling. Five levels
from 1 s gave 4.10 against 4.06.

| Tokens, sequences | Promotion | One period | Full run | Unfinished in the full run |
|---|---|---|---|---|
| 256, 32 | none | 2.37 / 307 | 4.24 | 2,256 |
| 512, 32 | none | | 2.98 | 1,149 |
| 1,024, 32 | none | 3.09 / 201 | 4.06 | 557 |
| 2,048, 32 | none | | 5.06 | 333 |
| 512; 1,024; 2,048, 24 | none | | 3.75; 3.97; 4.56 | 1,286; 908; 739 |
| 1,024, 128 | none | 6.09 / 263 | | |
| 1,024, 32 | ratio 200 | 3.09 / 201 | | |
| 1,024, 32 | ratio 30 | | infinite | 2,452 |
| 256, 32 | fixed wait | 12.5 / 362 | | |
| 512, 32 | fixed wait | | infinite | 5,397 |
| 1,024, 32 | fixed wait | 3.43 / 231 | infinite | 2,975 |
| 2,048, 32 | fixed wait | | 453 | 2,138 |

No setting that was tried finishes all programs at the reference point. Without promotion it starves long
programs, and with the fixed wait it collapses. So the default was chosen at load 0.45, which it can carry,
and with the fixed wait, the only rule that bounds a wait:

| Tokens, sequences | `small-cache` | `large-cache` |
|---|---|---|
| 256, 32 | 2.44 / 160 | 2.41 / 143 |
| 512, 32 (**default**) | 2.57 / 146 | 2.42 / 141 |
| 1,024, 32 | 2.60 | 2.42 |
| 512, 48 | 2.76 / 146 | 2.57 / 140 |
| 256; 512; 1,024, 128 | 5.71 / 237; 2.76 / 145; 2.74 / 143 | 2.52 / 142; 2.57 / 140; 2.55 / 140 |

256 tokens gain 5% of p99 on one preset, for 10% of mean completion and an earlier collapse.

## `thunderagent`

On one period:

| Interval, s | Idle decay per second | Share of the cache | Result |
|---|---|---|---|
| 5 (as published) | 0.5 | 1; 0.9; 0.8 | 53.3 / 211; 53.1 / 204; 73.7 / 221 |
| 5 | 0.9; none | 1 | 43.5 / 196; 47.0 / 180 |
| 0.5 | 0.5 | 1; 0.9 | 10.0 / 240; 11.1 / 218 |
| 0.5 | 0.9; none | 1 | 18.9 / 216; 46.0 / 183 |
| 0.25 | 0.5 | 0.8; 0.7 | 5.91 / 227; 5.53 / 233 |
| 0.1 | 0.5 | 1; 0.9; 0.8; 0.7 | 9.58 / 248; 6.64 / 224; 6.08 / 231; 5.58 / 236 |

A budget of 512 tokens was worse in all three runs. New programs queue behind every returning one, so what
helps is whatever empties that queue: frequent passes, and the decay, which overcommits the cache. A lower
share then limits the thrashing.

Choosing from that table was a mistake: its winners leave programs unfinished in a full run, and would
have set no bar at all. A slower decay finishes them:

| Interval, s | Idle decay per second | Share of the cache | Full run | Unfinished |
|---|---|---|---|---|
| 0.25 | 0.5 | 0.6; 0.75; 0.9 | 14.5; 12.3; 10.0 | 301; 109; 56 |
| 0.5 | 0.5 | 0.9; 1 | 68.7; 133 | 27; 909 |
| 1 | 0.5 | 0.9 | 245 | 4 |
| 0.25 | 0.8; 0.9 | 0.9 | 6.75 / 574; 5.91 / 446 | 0 |

The last step was taken on the published seeds, 11 to 13, which can only favour the baseline:

| Idle decay, at 0.25 s and a share of 0.9 | p99 slowdown | Mean completion, s |
|---|---|---|
| 0.8 | 6.24 to 6.29 | 569 and more; 2 unfinished |
| 0.9 | 5.71 to 5.82 | 449 to 491 |
| 0.95 (**default**) | 5.33 to 5.85 | 351 to 405 |
| 0.98 | 6.35 to 11.7 | 303 to 334 |

The interval and the share were not swept again at that decay, so a better setting may exist.

## `thunderagent-merged`

| Setting | One period | Full run |
|---|---|---|
| As defined: 0.5 s, the whole cache, 8,192 tokens, 128 sequences (**default**) | 4.65 / 166 | 7.50 / 214 |
| Interval 0.1 s; 2 s | 4.38 / 168 | 6.18 / 221; 10.9 / 207 |
| Share 0.8; 0.9; 1.05; 1.15 | 6.69; 5.48; 7.57; 12.2 | |
| Share 0.95; 1.02 | | 7.44 / 214; 8.21 / 224 |
| 256; 512; 1,024; 2,048 tokens | 12.0; 6.07; 4.75; 4.66 | |
| 32; 48 sequences | 7.89; 4.96 | |
| 1,024 tokens and 48 sequences | | 7.89 / 221 |
| Forced resume after 200 s | 5.03 / 167 | |

The 0.5 s interval is part of this variant's definition, so it stays the default, but 0.1 s is better and
the benchmarks report both.

## Against the earlier prototype

A step-level prototype, written before this code, measured the reference point too. The columns on the
right are those of `docs/policy-benchmarks.md`.

| Policy | Prototype: p99 slowdown | Mean, s | Here: p99 slowdown | Mean, s |
|---|---|---|---|---|
| `fcfs` | 113 to 122 | collapses | 381 | collapses |
| `fcfs-admission` | 73 to 90 | 246 to 276 | 125 to 137 | 304 to 328 |
| `autellix` without promotion | 2.4 to 2.6 | starves | 2.92 | starves |
| `thunderagent`, tuned | 9.5 to 13.8 | 380 to 436 | 5.33 to 5.85 | 351 to 405 |
| `thunderagent-merged` | 4.7 to 4.9 | 208 to 225 | 6.58 to 7.31 | 216 to 220 |

The collapses and the ThunderAgent means agree, but most tails do not. `fcfs` here also reaches the
cluster's limit of 400 live programs per engine, and its refusals count. `thunderagent` is stronger here,
because the decay was tuned. `fcfs-admission` and `thunderagent-merged` are weaker, and the cause was not
found. The tail of `thunderagent-merged` is on a cliff: on seed 1 the five smallest deciles of work have a
p99 of 4.3 to 4.7, and the next two 16, because programs with larger contexts stay paused for minutes at
the peak. Against the prototype's 4.7, `plas` would be at 0.58 instead of about 0.4.
