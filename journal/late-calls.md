# Late calls, and pacing from the shard

## Problem

[Placement by deadline](deadline-placement.md) carried Claude Code at 0.50, and failed abruptly beyond that and on other traffic
(`experiments/hard_traffic.py`). [The time table](session-time.md) and the slowest programs showed two causes.

1. **Under a deep backlog every call became urgent.** The earliest deadline then belongs to the program that has been late for longest, which is a long one.
   Short programs waited 7 to 10 times their own duration. A controller shrank the service scale, but only after they were late, and for an hour.
2. **Caches were kept 20% empty, because nothing else protected a running call.** A call's weight was fixed when it was bound, so the shard did not know
   that it had since earned ten seconds of slack, or lost them to other calls' prefills.

## Method

A product run of twelve periods takes 13 minutes. I wrote a step-level model of stock servers and of this placement in C++, which takes 5 s (*C*; not kept).
It knows the caches exactly, and has no tenants. With the old rules, C and the product (*P*) gave 2.41 and 2.37 on Claude Code at 0.50, 3.47 and 3.43 on 4 engines, 3.21 and 3.32 on Mooncake,
9.5 and 8.6 on long histories, and 7.1 and 6.3 on long outputs. It was wrong by most at the edge of capacity: 3.36 against 2.73 at 0.55.

Figures are short programs' p99 slowdown on tuning seeds 1 to 3. The code changed between rows, so compare within a row.
The synthetic traffic was used for these choices, so it is no longer held out.

## What each rule gains

| Change, by itself (C unless stated) | Effect | Kept |
|---|---|---|
| Due calls rank by attained service, at a fixed scale | Claude Code at 0.53: 3.83 to 3.47. Histories: 12.2 to 6.5. Subagents: 11.2 to 3.9 | Yes |
| A late call's tolerance grows with its program's age | `swing` at 0.62: 3.49 to 2.91. Without it, subagents go from 3.21 to 4.02 | Yes |
| Fill caches to 90% instead of 80%; to 95% | Claude Code: 3.76 to 3.08 at 0.53; 3.23 to 2.78 at 0.55 | 94% |
| Weights follow the predicted slack | Mooncake: 3.74 to 3.30. Outputs: 2.54 to 2.43. Claude Code: no change | Yes |
| A call waits while it would make a bound call late | Claude Code: 3.08 to 2.74. `swing`: 2.98 to 2.44. But subagents 167, and Mooncake 65 | See the next row |
| Only while it would make that call later than it is itself | With that limit, subagents 3.8, and Mooncake 3.2 | Yes |
| Later calls pass such a call | Claude Code at 0.55: 21.9 to 3.39 | Yes |
| A passed call is tried every 0.1 s, not at every event | No change. With 0.2 s, local tiers went from 3.7 to 5.5 | Yes |
| A program's other open calls count as service | Subagents: 3.82 to 2.93 | Yes |
| A call's own prefill counts in its rank | Claude Code on 8 engines: 2.90 to 2.61 | Yes |
| The reserve ends while two due calls per engine wait | Histories on 8 engines: 10.1 to 4.1. Claude Code: 3.23 to 3.12 | Yes |
| Predict steps, instead of knowing each call's tokens | Claude Code: 2.75 to 2.85 | Yes: unstreamed requests report nothing |
| Long prefills avoid an engine on which a short turn has just ended | Local tiers at 0.30: 3.70 to 2.47. P at 0.25, with small other changes: 3.13 to 2.13 | Yes |
| A context of an age that often misses avoids the reserved engine | P, `shared-cache` at 0.45: 3.69 to 3.35 | Yes |

These rules replace the avoidance of engines above the mean weight, the watermark that rose with the wait, and the controller of the scale.
The policy's CPU time under a backlog rose from 0.44 to 0.58 ms per call, in a profiled simulation of unstreamed calls. With many calls per engine it doubled at first, until the sums of weights were reused.

## What failed

- **Ordering late calls by lateness over a power of attained service.** It looked fairer than a strict order, and gave 26 on `swing` and 22 on subagents.
  A level's oldest deadline hid its new programs.
- **Protecting less served calls more** in the pacing test gained nothing once the queue had that order.
- **One number per engine.** A budget of weighted delay was the best rule for Mooncake (2.92), and gave 4.3 to 5.4 on subagents. The least tolerance alone gave 3.75 there.
- **Ending the reserve when one call is late.** Claude Code needs its reserve at the peak (3.11 to 3.43 against 2.80).
- **One placement for built-in host tiers too,** for the second time. On `swing` at 0.55 (P, 8 engines) their own placement gives 1.94. This one gives 3.14, and 2.04 with
  background calls, at a mean completion time of 202 instead of 183 s. That is beyond the allowed 3%, so their 106 lines stay.
- **One placement without a tier.** With no host memory, C gave 45 on `swing` at 0.55. Deferral by deadline evicts every context, whereas pausing whole programs evicts few.

## Servers with only their own tier

The first try, the unchanged placement, gave 60 at load 0.25: a call whose engine was full took the next free one, and recomputed its history.
A call now waits for its engine, and accepts a recompute after ten times its duration. The factors 1, 10 and 50 gave 4.2, 3.7 and 3.2 at 0.30, and 50 was the worst at 0.25 and 0.35.
A recompute of under 50 steps is always allowed. Otherwise new conversations would gather on the servers that have their system prompt.

## Admission

A queued call cost admission only a promotion without a recompute, so nothing was rejected before the limit on active programs. It now costs its tenant's mean service per call.
At capacity the queue holds 7 to 27 s of such work per engine, so the limit has to be above that. For fan-outs it holds 60 s, which is why a program counts about one call.

I expected an early limit to raise goodput. It does not, because rejected programs retry until they are served. In C, Claude Code at 0.70 has a goodput of
0.63 to 0.64 with limits from 30 s per engine to none, against 0.35 under the old order. The order keeps short programs fast. Admission bounds the queue, and tells the client.
In P, a drain time of 100 s with an overload target of 2.7 gave 0.56, and 150 s with 2.6 gave 0.65.

## Old and new, on a fresh seed

P, seed 501, one run each, on `shared-cache-ssd` unless stated. The old code is a7cc75af.

| Traffic | Engines; load; periods | Old | New |
|---|---|---|---|
| Histories | 8; 0.37; 6 | 4.34 | 2.96 |
| Histories, `tiered-cache` | 8; 0.25; 4 | 35.9, with 5% rejected | 3.62 |
| Outputs | 8; 0.54; 8 | 4.54 | 3.04 |
| Outputs, `tiered-cache` | 8; 0.50; 6 | 4.88 | 3.24 |
| Subagents | 4; 0.50; 3 | 3.29 | 2.89 |
| Two models | 8; 0.37; 4 | 2.43 | 2.43 |
| Mooncake | 4; 0.25; 4 | 3.58 | 3.01 |
| Claude Code | 2; 0.40; 8 | 4.14 | 3.36, but a p99.9 of 33 instead of 6 |
| Claude Code at 25 GB/s, seeds 501 to 503 | 16; 0.35; 3 | 2.68, 2.23, 3.86 | 3.01, 2.31, 3.43 |
| Claude Code: goodput | 8; 0.60; 4 | 0.83 | 0.94 |
| Claude Code: goodput, rejections and longest wait | 8; 0.80; 3 | 0.39, 28%, 744 s | 0.57, 30%, 418 s |

`swing` on stock servers gained nothing: 2.83 to 2.81 with a store at 0.60, and 2.76 to 2.84 with local tiers at 0.55 (4 engines, a tuning seed).
Built-in engines keep their placement, and gave 2.42 at 0.55 and 2.51 at 0.60 on one fresh seed each, within the published ranges.

The rows at 0.50 with the default threshold, and those of Claude Code on `tiered-cache`, ran at c2698e0a. Most others ran at 38d8294f or with the rule of 402cd3d2 added.
Seed 501 at 0.55 ran on both, with 2.99 before and 2.97 at c2698e0a.

## Two quadratic costs

| Operation | Before | After |
|---|---|---|
| 50 s of scheduling passes with 38,400 held calls of 600 flooding programs | 4.4 s | 0.13 s: a program is checked, not each call |
| Adding 400 engines to a shard; 1,600 | 0.82 s; 15 s | 0.15 s; 0.58 s: additions are applied in groups of 1/32 of the pool |

## The other published rows

Seed 3101 at 6fb0c1ed, on built-in engines. Sixteen of seventeen rows are within their published ranges, or at most 2% above them.

| Workload | Short p99 | Workload | Short p99 |
|---|---|---|---|
| `equal-length` | 7.02 | `wide-fan-out` | 3.13 |
| `flash-crowd` | 3.06 | `swing` at 0.65 | 2.77 |
| `greedy-tenant` | 2.43 | `large-cache` | 2.72 |
| `hour-long` | 2.32 | `tiered-cache`; `tiered-cache-slow` | 1.95; 2.01 |
| `human-pauses` | 2.63 | mini-swe-agent | 2.41 |
| `long-pauses` | 2.38 | Mooncake | 2.73 |
| `mixed-speed` | 2.28 | Claude Code | 3.88 |
| `steady` | 2.41 | Claude Code, `tiered-cache` | **3.14** |

The same file gives 1.95 on 0.4.0, and 3.14 at a7cc75af, before this entry's changes. [tiered-cache](tiered-cache.md#successors-and-a-regression) has the cause and the fix.
