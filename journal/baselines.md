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
prefix tree is approximated by the program's last engine plus a table of the first four messages. At load
0.45, which it can carry, four such settings gave 3.20 to 3.25 in full runs.

## `fcfs-admission`

The first version compared the sum of all working sets with 90% of the shard's cache, and left finished
contexts to LRU eviction. Both are weak readings of the rule. Full runs:

| Variant | Result | Refused |
|---|---|---|
| First version | 119 / 301 | 60% |
| Free a finished program's context | 114 / 288 | 58% |
| Admit while any engine is below 90% | 104 / 279 | 55% |
| Both, with a retry after 5 s (**default**); on seed 2 | 91.9 / 260; 80.7 / 231 | 51%; 44% |
| Both, with a retry after 1 s; on seed 2 | 86.9 / 257; 83.7 / 236 | 53%; 49% |
| Both, with a retry after 15 s; on seed 2 | 94.1 / 259; 86.0 / 239 | 45%; 40% |
| First version, not counting contexts that are idle for 10 s | 165 / 392 | 59% |
| First version at 100% of the cache | 97.5 / 283 | 55% |

The 90% is part of this baseline's definition, so it stays. In shorter runs, a budget of 512 tokens and
placement by call count changed nothing.

## `autellix`

The paper gives no boundaries or quanta. The first sweeps had eight levels from 0.25 s, doubling. Five levels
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
| 512, 32 | 2.57 / 146 | 2.42 / 141 |
| 1,024, 32 | 2.60 | 2.42 |
| 512, 48 | 2.76 / 146 | 2.57 / 140 |
| 256; 512; 1,024, 128 | 5.71 / 237; 2.76 / 145; 2.74 / 143 | 2.52 / 142; 2.57 / 140; 2.55 / 140 |

256 tokens gain 5% of p99 on one preset, for 10% of mean completion and an earlier collapse. Full runs at
that load, on seeds 1 and 2, with 16 levels whose boundaries grow by 1.4:

| Tokens, sequences | Result |
|---|---|
| 512, 32, with the eight levels | 2.63 / 163; 2.65 / 156 |
| 512, 32 | 2.64 / 163; 2.63 / 155 |
| 512, 28 (**default**) | 2.56 / 169; 2.53 / 162 |
| 512, 24 | 2.66 / 215; 2.70 / 197 |
| 384, 32 | 2.57 / 169; 2.58 / 159 |
| 320, 36 | Collapses |

Against the first row, the default's p99 is 1 to 5% lower in five other scenarios, and higher in
`wide-fan-out`: 6.43 against 4.05.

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
| 0.95 | 5.33 to 5.85 | 351 to 405 |
| 0.98 | 6.35 to 11.7 | 303 to 334 |

### The acting token weight

All those sweeps missed a parameter. The released router (ThunderAgent-org/ThunderAgent, `__main__.py` and
`backend/state.py`) has `--acting-token-weight`: when it decides to pause, a program in a tool counts as
its context times that weight. Below 1, long-idle contexts no longer cause pauses. Full runs on seeds 1
and 2:

| Weight | Idle decay | Share | Interval, s | Result |
|---|---|---|---|---|
| 0.9 | 0.92 | 0.85 | 0.1 | 4.69 / 298; 4.55 / 256 |
| 0.5 | 0.75 | 0.82 | 0.1 | 4.28 / 257; 4.28 / 233 |
| 0.25 | 0.5 | 0.78 | 0.5 | 47.9 / 260; 29.7 / 235 |
| 0.25 | 0.5 | 0.78 | 0.25 | 4.40 / 263; 4.30 / 238 |
| 0 | 0.5 | 0.85 | 0.1 | 4.59 / 227; 4.45 / 210 |
| 0 | 0.5 | 0.75 | 0.1 | 4.05 / 235; 4.04 / 218 |
| 0 | 0.5 | 0.72 | 0.02 | 4.09 / 252; 4.07 / 231 |
| 0 | 0.8 | 0.82 | 0.1 | 3.99 / 206; 3.91 / 194 |
| 0 (**default**) | 0.75 | 0.72 | 0.1 | 3.71 / 219; 3.66 / 205 |
| 0 | 0.75 | 0.66 | 0.1 | 4.21 / 235; 3.55 / 214 |
| 0 | 0.5 | 1 | 0.1 | Collapses |
| 0.9 | none | 1 | 0.05 | 8.82 / 280; 7.12 / 251 |
| 1 | none | 1 | 0.02 | 9.54 / 249; 7.93 / 227 |

The engines keep 8,192 tokens and 128 sequences: from 4.05, 4,096 tokens gave 4.08 and 48 sequences 4.41.

The released router's options are the interval, the weight, and a decay of 0.5 or none, so only the last
three rows can be run with it. The default also tunes two of its constants, the share and the decay's
base, and is more than twice as strong for that.

The source differs from this implementation in three details. It sorts the queue by each context's size
when it was paused, it resumes a program that is paused after its first call with the new ones, and it
estimates shared tokens from the server's metrics. Only the first was tried, below.

## `thunderagent-merged`

Without the weight it scored 7.50 / 214, where an earlier prototype had 4.7 to 4.9 at the same mean and
longest wait. The tail is on a cliff. Pausing smallest first reaches short programs with mid-sized
contexts, and resuming smallest first leaves them paused for minutes. That hit 2% of the short programs.
Below 1%, the p99 falls to under 5. Full runs, each change by itself:

| Change | Result |
|---|---|
| Interval 0.1 s; 2 s | 6.18 / 221; 10.9 / 207 |
| Share 0.95; 1.02 | 7.44 / 214; 8.21 / 224 |
| 1,024 tokens and 48 sequences | 7.89 / 221 |
| Never resume a program that is in a tool | 7.16 / 218 |
| Sort by the size at the pause | 7.53 / 215 |
| Pause before resuming | 6.23 / 220 |
| Place chosen programs that fit no single engine | 6.92 / 229 |
| Pause the longest idle first | 5.78 / 230 |
| Pause the largest first | 4.15 / 221 |

The fourth row was a wrong guess for the cause: a run of 3,600 s gave 4.65 against 5.59. The last two
leave the definition. The weight does not, and it reproduces the prototype. Seeds 1 and 2:

| Weight | Share | Other settings | Result |
|---|---|---|---|
| 0.8 | 1 | | 10.9 / 419; 8.07 / 312 |
| 0.8 | 0.95 | | 4.70 / 227; 4.58 / 210 |
| 0.8 | 0.9 | | 4.25 / 224; 4.25 / 208 |
| 0.8 | 0.9 | Interval 0.1 s | 4.33 / 225; 4.24 / 210 |
| 0.8 | 0.9 | 4,096 tokens; 48 sequences (both seed 1) | 4.33 / 225; 5.13 / 229 |
| 0.8 (**default**) | 0.8 | 0.5 s, 8,192 tokens, 128 sequences | 4.03 / 241; 3.95 / 221 |
| 0.8 | 0.75 | | 4.14 / 257; 3.80 / 232 |
| 0.7 | 0.78 | | 4.18 / 272; 4.10 / 242 |
| 0.9 | 0.9 | | 4.74 / 217; 4.00 / 201 |
| 1 | 0.85 | `pause_order=largest`, 2 s | 3.42 / 219; 3.36 / 205 |
| 1 | 0.75 | `pause_order=largest`, 1 s | 3.26 / 275; 3.23 / 246 |

`pause_order=largest` is the strongest working-set policy that was found. It is selectable, and off because
it is no longer ThunderAgent's rule.

## Against the earlier prototype

A step-level prototype, written before this code, measured the reference point too. Its source was not
available, so the changes above close the gaps without proving that it worked the same way. The columns
on the right are for seeds 11 to 13.

| Policy | Prototype: p99 slowdown | Mean, s | First version: p99 slowdown | Now | Mean, s |
|---|---|---|---|---|---|
| `fcfs-admission` | 73 to 90 | 246 to 276 | 125 to 137 | 96 to 105 | 262 to 281 |
| `thunderagent` | 9.5 to 13.8 | 380 to 436 | 5.33 to 5.85 | 3.64 to 3.73 | 218 to 228 |
| `thunderagent-merged` | 4.7 to 4.9 | 208 to 225 | 6.58 to 7.31 | 3.94 to 4.04 | 241 to 256 |

`fcfs-admission` is near the prototype's range on seeds 1 and 2, and above it on these. Two policies that
leave programs unfinished still differ. `fcfs` has 381 against 113 to 122; here it reaches the limit of
400 live programs per engine, and its refusals count. `autellix` without promotion had 2.92 against 2.4 to
2.6, for an unknown reason.

## Retuning for the tiered cache

Figures are short programs' p99 slowdown: `swing` on seed 1 over two periods, and `claude-code` on seeds 1 and 2.

| Policy on `swing` | Load 0.55 | Load 0.65 |
|---|---|---|
| `autellix`, 28 sequences and 512 tokens | 2.42 | 4.39 |
| 24 sequences; the same with 1,024 tokens | 2.38; **2.29** | 7.22; 6.80 |
| 34 sequences | 2.59 | **2.76** |
| 256 tokens | 2.41 | 5.15 |
| `fcfs`, 1,024 tokens, balance threshold 4 | 3.73 | 6.40 |
| `thunderagent`, cache share 0.72; 0.5 | 3.06; 3.55 | 4.83; 13.4 |
| `thunderagent-merged`, cache share 0.6 | 2.95 | 8.48 |

| Policy on `claude-code`, with 2,048 tokens per step | Load 0.25 | Load 0.3 |
|---|---|---|
| `fcfs`, balance threshold 2 | 3.87 to 6.54 | 6.14 to 6.59 |
| threshold 6 | **2.73 to 4.45** | **5.64 to 6.04** |
| threshold 64 | 3.23 to 9.98 | 4.54 to 16.8 |
| `autellix`, pinned; unpinned | 4.99 to 5.77; 4.57 to 7.30 | 4.47 to 7.42; 5.35 to 6.64 |
| `thunderagent`, cache share 0.72; 1 | 4.60 to 6.77; 4.19 to 6.43 | 5.16 to 9.30; 5.26 to 6.85 |
| `thunderagent-merged`, cache share 1 | 4.80 to 5.45 | 5.77 to 6.58 |

No one setting of `autellix` is best at both loads, so each published row gives it its best.
