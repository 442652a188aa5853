# Placement by deadline over a shared KV store

## Problem

On recorded Claude Code conversations and stock servers with a shared store, `plas` carried a load of about 0.20, and `fcfs` did better
([shared-store](shared-store.md)). The fluid limit is 0.62. A prototype with hand-set parameters reached 0.40.

Figures are short programs' p99 slowdown on 16 `shared-cache-ssd` engines at load 0.50, on tuning seeds. *C* is a step-level simulator
over 12 periods, and *P* the product's over four. The code changed between rows, so compare within a row. One seed's p99 has a noise of about 0.15, and of 0.5 in an outage.

[late-calls](late-calls.md) later replaced the avoidance rule, the rising watermark and the falling scale.
The present results are in [policy-benchmarks](../docs/policy-benchmarks.md#stock-servers-with-a-kv-tier).

## Who sets the p99

Almost all programs above 3 were turns of one call that take 0.07 to 0.25 s alone, on 70,000 to 120,000 tokens. A load from the store takes 0.2 to 0.35 s.
They follow the previous turn after 2 to 8 s, but an engine that is 75% full evicts an idle context within about 3 s. So they need no prefetch, only
an engine with little turnover. What remains is mostly turns of 0.16 and 0.47 s after pauses of a quarter of an hour. Their loads from flash alone
take two to three times that, so about 0.3% of short programs exceed 3 on an idle fleet too.

## What each rule gains

| Change, by itself | Effect | Kept |
|---|---|---|
| Reserve one engine for calls without slack and with a short prefill | P: 3.82 to 2.87. C: 3.4 to 2.55 | Yes |
| Two or three such engines | C: 2.77 and 3.96, against 2.60 | No |
| One of 8 engines, and one of 4, at 0.40 | P: 3.09 to 2.07, and 2.73 to 2.83 | From 8 |
| Count a call's prefill as tolerance for delay | C: 3.03 to 2.53 | Yes |
| Strict deadline order, instead of letting six calls pass | C: 2.53 to 2.44 | Yes |
| Make every call due before its promotion | C: 2.51 to 2.34, and the longest wait from 454 to 340 s. In P, promotions had waited up to 586 s | Yes |
| Blend that limit with the slack (their harmonic sum) | C, with a scale of half of all service: 3.32 to 2.92 | Yes |
| Slack per branch | C: 3.46 to 3.43. It is for turns that overlap and share a program, which C lacks | Yes |
| Predict a hit or a miss, not the mean hit ratio | With the mean, a hit ratio of 0.87 kept the shortest turns off the reserved engine | Yes |
| Count a context as stored when its prefill ends, with the simulated store doing the same | P: 2.52–3.13 to 2.47–2.58 | Yes |
| Calls with slack avoid the engines above the mean weight | `swing` at 0.55, P: 3.11 to 2.47. No effect on Claude Code | Yes |
| Stop that under a deep backlog | `swing` at 0.62, P: 2.85 to 2.53 | Yes |
| Raise the watermark while a call waits | P: 2.56 to 2.61, within the noise. It lets old calls bind without a promotion | Yes |
| After a loss of engines, expect their share of old contexts to miss | Outage, four seeds: 2.58–3.59 to 2.34–2.69 | Yes |
| A target of 1.87 | P: 2.95 and 3.07, against 2.74 and 2.83 at 2.2 | No |
| A watermark of 0.72 | No gain in the outage | No |

## The service scale

Claude Code needs a scale that covers nearly all service (P: 3.35 at a share of 0.38, and 2.87 at 0.85), because its short programs do 42% of the work, and slow tools give them slack.
`swing` at high load needs a small one, or all calls become late together.

| Estimate | Outcome |
|---|---|
| Count only the service of a program's first minute | Good on `swing`, but 3.7 and 4.3 in the outage. A small scale contains few old programs, so it grows slowly |
| The same with 25 s | 2.6 and 3.0 in the outage, but 12.8 on `swing` at 0.68 (2 engines) |
| Count only urgent service | 3.28 on `swing` at 0.62 (4 engines), against 2.84 without deadlines |
| Start at 0.96, and fall as calls within the scale become late (kept) | 2.3 to 2.7 in the outage, and 2.69 on that `swing` |

## What failed

- **Weights instead of a reserve.** A standing weight on one engine gave 3.42, and weights that outlast their call 3.7 and more (C). Calls that were merely urgent still filled it.
- **An absolute limit on an engine's weight.** It gave 2.3 on `swing`, and 22 with half the limit. Once all engines exceed it, the waiting calls become urgent and add weight. The mean cannot exclude all engines.
- **One placement for simulated host tiers too** ([the patch](experiments/deadlines-on-simulated-tiers.patch), for 355e8fe6; run `plas sweep swing --engine-presets tiered-cache`).
  Claude Code at 0.30 without `finish` improved from 2.85 to 1.92, but `swing` went from 1.94 to 2.02, and from 1.98 to 2.14 on slow links. Engines that pace and preempt
  gain from a pool that is sized by demand, so they keep [their placement](tiered-cache.md).
- **The detector of floods** took deferrable calls for young ones, and one long completion for a burst. A marked tenant's calls then ranked behind a queue that is never empty, which kept the mark: 4.8 instead of 2.8.
- **A move back to an earlier engine** hit that engine's own host memory, and looked like a shared store.
- **Holding prefills in the adapter,** and vLLM's `--long-prefill-token-threshold`, gained nothing beyond the noise.

## Other traffic

Each row is one seed on `shared-cache-ssd`, from before the last change of the scale.

| Workload | Engines; load | Without deadlines | With them |
|---|---|---|---|
| `swing` | 8; 0.55 | 2.71 | 2.37 |
| Histories of up to 180,000 tokens, with pauses and rewrites | 8; 0.45 | 2.13 | 1.83 |
| Fan-outs of 60 to 100 subagents | 8; 0.60 | 3.98 | 2.72 |
| Outputs of up to 32,000 tokens | 8; 0.55 | 2.02 | 2.14 |
| mini-swe-agent | 4; 0.50 | 6.48 | 4.22 |
| Mooncake | 4; 0.25 | 11.2 | 3.40 |
| Claude Code | 4; 0.40 | 187, with rejections | 2.73 |

The separation costs throughput in a small pool under overload: on 2 engines at 0.68, `swing` had a p99 of 3.1 instead of 4.0, but a mean completion time of 439 instead of 295 s.
Beyond its capacity, Claude Code slows down before any program is rejected (over 20 at 0.60 on 8 engines), because a queued call costs admission only a load.

## A repeat on other seeds

The rules for long outputs and floods changed after the first final runs, so the main rows ran again. Both sets have twelve periods and no rejection.

| Preset and policy | Load | Seeds 301 to 303 | Seeds 401 to 403, at 355ccced |
|---|---|---|---|
| `shared-cache-ssd`, `plas` | 0.50 | 2.44 to 2.59 | 2.52, 2.52, 2.59 |
| `shared-cache`, `plas` | 0.35 | 2.10 to 2.24 | 2.21, 2.14, 2.24 |
| `shared-cache-ssd`, `fcfs` | 0.25 | | 3.97, 2.86, 5.67 |
| `shared-cache-ssd`, `thunderagent` | 0.25 | | 5.89, 3.94, 3.85 |

The baselines' rows at 0.20 precede the store's write at the end of a prefill, and were not repeated. The score hides a long tail: on
`shared-cache`, seed 401 has a p99.9 of 15, and a p99 of 69 in its worst minute of arrivals.
