# Simulating a shared KV store and sessions

## Problem

Real fleets run stock servers over one KV store, and their clients name only a session. The simulator had neither, so a gain
from that hardware could have been mistaken for one from a policy.

## Choices

| Question | Kept | Alternative |
|---|---|---|
| Who shares a store | One model's engines in one process or simulated shard | A store process was not built. A conversation stays in its shard, so only common prefixes are held twice |
| What a lost engine takes | Its share of the contexts, whole | Blocks that are striped over all hosts would break nearly every context. Losing nothing would flatter an outage |
| How the adapter learns of host memory | KV events, from the code that the standalone engines use | Setting its cache size would skip the code that real servers exercise. Flash has no events, because the adapter reads none. The adapter later [measured tiers itself](learned-tiers.md) |
| How a replay ends a turn | It offers a tool, and marks all calls but the last as a subagent's | Real tool calls change the output lengths. Without tools, the gateway makes one program of a whole session |
| Turns that overlap | They share a program, as at the gateway | One program per turn: see below |

At least 7% of the turns of Claude Code's swing arrive before their predecessor ends, because arrivals are open loop. I expected
the shared program to cost much. It does not: 4.48 against 4.96 with separate programs at load 0.25 on stock engines, and 3.14
against 2.93 at 0.35 on built-in ones (one seed each).

## The policy of 0.4.0 and the baselines

Recorded Claude Code conversations as a swing, on 16 engines, with `--no-finish`. `plas` runs with `--stock-engines`. The baselines run on
their own FCFS engines, which stand for stock servers without the adapter. Twelve periods, seeds 201 to 203, default settings. Cells are
short programs' p99 slowdown, and in brackets the same with `alone_s` floored at 2 s. No program was rejected, and no call waited over 70 s.

| Preset | Load | `plas` | `fcfs` | `thunderagent` |
|---|---|---|---|---|
| `shared-cache` | 0.15 | 2.11 to 2.44 (1.7 to 2.0) | | |
| `shared-cache` | 0.20 | 2.92 to 3.56 (2.1 to 2.5) | 2.39 to 2.83 (1.8) | 2.70 to 3.21 (2.1 to 2.2) |
| `shared-cache-ssd` | 0.20 | 2.37 to 3.00 (2.1 to 2.3) | 2.13 to 2.45 (1.7 to 1.8) | 2.43 to 3.47 (2.1 to 2.4) |
| `shared-cache-ssd` | 0.25 | | 3.24 to 3.40 (2.1) | 3.44 to 4.97 (2.5 to 2.7) |

**`fcfs` is the best of the three, with a capacity between 0.20 and 0.25 on flash.** Prefill is at most 1.01 times the minimum for all of them, so
recomputes no longer set the tail.

## Settings

Four periods of seed 1 on `shared-cache-ssd`. Such a p99 is noisy, and no setting won clearly, so the defaults stand for each policy's best.

| Policy | Setting | 0.20 | 0.25 | 0.30 |
|---|---|---|---|---|
| `plas` | Default | 2.39 | 4.48 | |
| | `slowdown_target` 1.6; 4; 10 | 4.65; 2.29; - | -; 3.79; 8.89 | |
| | `foreground_share` 0.92 | 5.46 | | |
| | Built-in engines | | 2.13 | |
| `fcfs` | Default | | 2.28 | 5.55 |
| | `token_budget` 1,024; 2,048; 4,096 | | | 6.73; 2.90; 5.19 |
| | `cache_threshold` 0.6; 1 | | -; 3.14 | 3.91; - |
| | `balance_abs_threshold` 4; 12 | | 3.04; - | -; 6.56 |
| | Behind the adapter | | 4.67 | |
| `thunderagent` | Default | | 2.75 | 5.21 |
| | `cache_share` 0.5; 0.95 | | 3.29; 3.32 | |
| | `token_budget` 2,048; 4,096 | | 2.71; - | 6.37; 5.14 |
| | `token_budget` 4,096 and `acting_token_weight` 0.3 | | | 3.51 |
| | Published cache share, decay and weight | | 3.75 | |
| | Behind the adapter | | 4.96 | |

A `slowdown_target` of 4 was a little better at both loads, and was not repeated over twelve periods.
On `shared-cache` at 0.25, a budget of 2,048 made `fcfs` worse (4.31 against 3.03).

**The adapter seemed to double the p99 of every policy at 0.25, but that was noise.** On seeds 2 to 4, `fcfs` had 2.56 to 4.60 without the adapter,
and 2.61 to 2.88 behind it. About 1% of the short programs wait behind a cold prefill, so the p99 falls on either side of a step.
The guess that the adapter paces a load as a cold prefill was [wrong too](learned-tiers.md#the-doubling-was-noise).
