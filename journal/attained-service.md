# Rebuilding the policy on attained service

At commit 4a00eae the deciding rule was "at most 20 calls", which is the score's own definition of a short program.
Reversing the service order left the p99 at 2.38, a 30-turn chat waited 123 s per turn from turn 21, and recorded
traffic and overloads scored badly. The policy had 19 parameters and about 70 constants.
[fair-promotion.md](fair-promotion.md) covers the progress bound.

All figures are single runs of `plas simulate` on 16 `small-cache` engines (4 for `mooncake`, 8 for the tuning of
goodput). Tuning used seeds 1 to 6, on the version of that moment, so compare only within a row. The p99 of
`claude-code` is its 13th slowest program, and moves by about 15% with any change.

## Result

Unmarked figures use the fresh seeds 901 to 903 on the last defaults, except that `OVERLOAD_S` was 400 s and is now 600 s.
Those marked † use seeds 701 to 703, before the last changes to admission and the scale. Misses are bold. Goodput runs
stop 600 s after the last scored arrival.

| Workload | Target | 4a00eae (seeds 701 to 703) | Now |
|---|---|---|---|
| `swing` 0.55, short p99 | 2.5 | 2.38 to 2.39 | **2.78**, 2.43, 2.44 |
| Its mean, s; p99 of all † | No worse | 215, 207, 230; 4.74, 4.29, 5.09 | 210, 204, 221; 4.49, 4.26, 4.97 |
| `swing` 0.60 | 3.5 | 3.26 to 3.78 | **467** (4.8% rejected), 3.35, 3.19 |
| Goodput at 0.65; 0.80; 1.00 | 0.80; 0.70; 0.55 | 0.69; 0.21; 0.04 | 0.82; 0.72, 0.75; 0.58, **0.548** (8 engines) |
| `mini-swe-agent`, p99 of all | 2.5 | 3.54 to 4.35 | 2.30, 2.23 |
| `mooncake` | 3 | 5.92 to 6.01 | 2.71, 2.72, 2.74 |
| `claude-code` | 5 | 6.07 to 7.01 | **6.77, 5.16, 6.55**; † 4.02, 3.53, 4.18 |
| Chat, p90 of turns 21 to 30 † | 5 s | 123 s | 2.3, 2.4, 2.8 s |
| Mean with a 25% cost error † | +10% | | At most +1.5% |
| Reversed service order † | Twice the p99 | | Goodput 0.11 instead of 0.997; over 1% of short programs unfinished |
| Policy CPU per call, busy machine † | 40 µs | 48 to 52 | **43 to 44** |
| `equal-length`: p99; mean, s (seeds 701, 702) | +10% | 10.5; 351, 357 | 9.0, 9.3; 380, 391 |
| `wide-fan-out` p99 † | +10% | 3.21, 3.57 | **3.60**, 3.55 |

Seeds 701 to 703 were meant to be the last, and found three regressions that the tuning seeds had hidden:

- `mixed-speed`'s mean was 20% worse, because cached calls left engines whose steps were twice the shortest. At five
  times, it is 3% better than before.
- `equal-length` collapsed to a p99 of 25 to 80. The scale now doubles where the median is near the mean. Serving a long
  foreground queue by age instead took `mini-swe-agent` from 2.43 to 2.57.
- Beside a greedy tenant at load 0.8, 23 to 29% of the others were rejected. Rejecting the dominant tenant earlier gives 0.

Load 0.60 remains a cliff. Once the limit is touched, the lower limit and the deferred retries reject several percent for
about an hour. A `max_queue_load` of 0.48 avoided that on three heavy seeds (3.3 to 3.8), but took goodput at 0.80 to 0.59.

## Priority

The target must be flat up to a scale, and the scale must be measured. A quantile of programs falls to nothing under a
flood of tiny ones, and defers equally long programs just before their end. We took the larger of a quantile of
*service*, which tiny programs cannot move, and three median programs.

| Change | `swing` 0.55, seed 3: short p99, mean | `mini-swe-agent`: p99 of all |
|---|---|---|
| Exponent 4 (that round's base) | 2.43, 238 s | 2.68 |
| Exponent 2 (kept); 1; 0.5 | 2.42, 237; 2.44, 239; 2.76, 245 | 2.70; 2.62; 2.59 |
| 2.5 or 4.5 median programs instead of 3 | 2.62, 233; 2.48, 246 | 2.84; 2.56 |
| Foreground prefills with 5 s of slack are paced | 2.46, 240 | 4.63 |
| Engines order background calls by arrival | 15.2, three unfinished | 2.64 |
| Pause contexts of any size alike | 2.71, 281 | 2.83 |
| Recomputes ignore calls without slack | 2.54, 248 | 2.64 |
| A cache reserve of 0.18 instead of 0.28 | 2.52, 241 | 2.83 |

`mini-swe-agent` overflows the caches with foreground programs alone, so the order of the shard's foreground queue
decides: 2.81 by admission, 2.77 by attained service, and 2.50 by deadline, on seed 2. `equal-length` pays for the last
one. Its mean rose from 378 to 414 s, because more contexts are alive at once. A mixture of both orders lost the gain.

A takeover leaves no measurements. With an infinite scale, every restored call was a foreground call, and new programs
waited for their promotion. The restored programs now set the first scale.

## Prefills and pausing

| Change | Gain | Cost |
|---|---|---|
| A foreground prefill adds half a token interval per step, not two | `mooncake` 5.97 to 2.90 | 3% of `swing`'s mean |
| That budget grows with the decode time | About half of that cost returns | |
| A short prefill gets one step without long ones | `mooncake` 3.33 to 2.79; `claude-code` 5.9 to 5.0 over three seeds | |
| The same, but long prefills fill that step | | `mooncake` 3.10 |
| An uncached background call counts its own context several times | `claude-code` 6.6 to 5.5, and 7.6 to 5.5 | |
| A recompute is worth 80 to 100 faster steps, not 16 | `flash-crowd` 3.16 to 2.61 | |
| A pause range of 0.11, not 0.17 | 2% of the mean | |
| Extra slack for a call's own prefill (removed) | Under 1% of the mean | |

Pausing compares a context with the mean of the shard's open calls. A moving average of prompts failed after many tiny
ones, and the engine's own mean rose as small contexts left.

## Admission

The backlog reacts minutes after the admissions that cause it, and a backlog that is right for a burst wastes a third of
the fleet in a sustained overload. Goodput at load 0.80:

| Rule | Goodput |
|---|---|
| One limit, lowered by the backlog's long-term mean | 0.59 to 0.69; the weaker form already rejected 1.2% at load 0.60 |
| A lower limit after the first rejection; half of a heavier tenant's backlog counts | 0.59 |
| The same with retries admitted by a rate budget alone | 0.59: they kept the queue full for the next peak |
| Retries wait for an empty queue too; all small backlogs count fully | 0.64 |
| Growth is projected by the drain time | 0.68 |
| By twice that | 0.73, but 4% rejected at load 0.60 |
| The lower limit is 0.35 of the first, not 0.25 | 0.71 |
| Every tenant above the mean share gets only spare capacity | 0.57 |

So the share rule applies only where weights differ. With it, tenants of weights 3 and 1 converge to 3 about half an
hour after a cold start, because programs that were admitted before the first rejection keep their service. Ordering
rejections alone gave 1.4 to 1.75.

A target of 2.85 from the start gives 2.83 at load 0.60, but no early signal separates that load from a heavy seed at
0.55: the first peak of one is the second peak of the other. The target therefore rises late and further, to 3.35, and
decays over an hour. Thresholds 15% lower took the p99 at 0.55 from 2.50 to 2.56.

Two rules isolate tenants:

- Renaming long programs every 20 calls took the other tenants' p99 from 2.36 to 3.18. Reducing a dominant tenant's
  scale while the foreground is overloaded gives 2.39.
- A flood of 20 programs took half of two engines through promotions alone, and 34% of the others were rejected at load
  0.5. One promotion per program and threshold gives none. Applied to every tenant it took calls of ordinary fan-outs
  to 1,079 s, and applied only once the others had a backlog it still rejected 17%. So it applies to a tenant with a
  large backlog and few new programs.

## Errors in the cost model

Only the step overhead matters: assuming 25% too little raised the mean from 199 to 256 s. The adapter fits a real
server's model, and a simulated engine now likewise times its first steps and corrects that coefficient. The policy
itself remains sensitive to an overhead that nothing measures.

## The constants

There are 9 parameters. 22 named constants were tuned, against a goal of 20: five in `batching`, five in `placement`,
three each in `admission`, `priority` and `tenants`, and `MAX_RETURN_SHARE`, `PACED_DRAIN_SHARE` and
`RESERVED_CACHE_SHARE`. Beside them are five terms of the proof, those of the host tier and the demand estimate, and
intervals and table sizes. Two could go at a small cost. Without `PROMOTED_PREFILL_RATIO` the p99 rose by up to 0.05, and
without `MAX_LATENESS_S` `claude-code` rose from 5.1 to 6.0 over four seeds.
