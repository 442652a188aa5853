# The tiered cache

## Problem

Recorded Claude Code contexts average 109,000 tokens, so an engine holds 11 of them, and `plas` computed
three to five times the minimum prefill at load 0.2. Real fleets keep evicted contexts in host memory.

## Transfers

| Option | Outcome |
|---|---|
| Engines read each other's caches directly | Not built: it works only within one process, and no fault could interrupt it |
| The destination pulls through the shard | Not built: two round trips, each behind a commit |
| The policy names the source | Not built: the baselines would get no transfers |
| The shard asks the source when it dispatches, and relays the offer (kept) | One round trip, for every policy. No offer within 2 s, or the loss of the source, makes the call recompute |

The model is optimistic in one case: a source that dies after its offer, and before the shard notices,
still completes the load.

The first directory moved only the longest matching prefix to the new engine. A conversation's next program
then asked the engine that had given the history away. Moving every prefix lowered `claude-code` at load 0.3
from 1.30 times the minimum prefill to 1.01, and its short p99 from 3.71 to 2.31.

## Placement

Figures are short programs' p99 slowdown on 16 engines, on tuning seeds. The policy around these rules
changed between the batches, so compare within a row only.

| Change, by itself | `claude-code` 0.4, seeds 1 and 2 | Kept |
|---|---|---|
| Free the host copies of finished programs | 5.02, 4.40 to 4.14, 3.50; prefill 1.41 to 1.16 | Yes |
| Stop counting idle contexts as load (seed 1) | 11.6 to 6.57 | Yes |
| Charge a prefill for each call without slack that it delays | 5.32, 5.73 to 3.76, 3.21 | Yes |
| Raise the watermarks to 0.85 and 0.9 | 5.32, 5.73 to 5.29, 4.74 | Yes |
| Weigh a load 1, 4 or 20 times | 3.5 to 4.2, within the noise | 2 |
| Pace foreground prefills that have slack (seed 1) | 6.61 to 7.00 | No |

| Change, by itself | `swing` 0.55, seed 1: p99; mean completion, s | Kept |
|---|---|---|
| None: foreground calls balance by foreground load, at a target of 1.85 | 2.12; 246 | |
| `foreground_share` 0.46 instead of 0.38 | 2.00; 241. At 0.54 the peak's foreground work no longer fits: 2.14 | Yes |
| A target of 1.75 | 2.23; 287 | No |
| A pool sized from the measured work without slack | 2.02; 228 | No |
| The same, and decoding calls migrate once their slack ends | 2.02; 228 | No |
| A first-fit pool, which needs no state (at a share of 0.54) | 2.14; 237 to 2.16; 227 | Yes |
| At most four background calls wait on a low-latency engine | 2.03; 218 to 1.97; 215 | Yes |
| Promoted calls avoid low-latency engines | 2.02 to 2.03 | No |

Migration was expected to matter, because it did in a step-level prototype, where it gave 2.38 against 2.51.
With a class of at most 20 calls that prototype reaches 1.78 on this seed. With priority by service alone, the
best of 15 settings was 1.88, so a p99 of 1.9 is at the edge of what least attained service can do.

## The target under load

A fixed target of 2.85 gives 2.93 at load 0.68, and a fixed 1.85 cannot carry that load, so the backlog must
relax the target early enough. A floor from the long-run utilization changed nothing (3.26 and 2.66, with and
without), because utilization is lowest just when a peak begins. Lowering `max_queue_load` from 1.0 to 0.7, with
which the relaxation scales, gave 2.80 instead of 3.14 and left load 0.55 unchanged.

## Successors, and a regression

Claude Code at 0.30 went from 1.95 in 0.4.0 to 3.14. A bisection on the p99 blamed two commits, wrongly: 19 programs set that
percentile, and unrelated changes move it by 0.4. The prefill is a steady signal, and had risen from 1.01 to 1.09 times the minimum before both.

The cause was [sessions](session-programs.md). A session's next program inherits its predecessor's engine, and the policy took that as proof
that it extends the predecessor's context. These traces' successors share only a prefix, as after a rewrite. So finished contexts were never
released, and displaced live ones from host memory. Placement also took a cold prompt of 170,000 tokens for a cached one.

A successor now extends its predecessor only if its prompt contains the end of an earlier first prompt. Rows add up, except the second and third.
Runs have four periods and stop at 9,600 s, and the p99 is that of the finished short programs.

| Change | Seeds 3101, 1, 2, 3 | Prefill | Kept |
|---|---|---|---|
| None; unfinished programs count, which adds about 0.15 | 3.56, 3.31 | 1.10 to 1.15 | |
| Only: always release (counted likewise) | 2.24 | 1.01 | |
| Only: ignore the inherited engine (counted likewise) | 2.22 | 1.12 | |
| Both, unless the successor extends its predecessor | 2.54, 1.92, 2.06, 2.13 | 1.01 | Yes |
| Only the longest copies count, because a transfer releases its source's | 2.15, 1.95, 1.92, 1.94 | 1.01 | Yes |
| Long prefills avoid an engine on which a short turn has just ended, as [with a store](late-calls.md) | 1.79, 1.75, 1.72, 1.94 | 1.01 | Yes |
| A load beyond the call's slack counts three times instead of twice | 1.79, 1.86, 1.75, 1.89 | 1.01 | No |

Assuming that a paced prefill takes twice its work was worse (2.15 to 2.21, against 2.00 to 2.09). With all four rules, `swing` at 0.55 gave 1.92 against 1.94 (8 engines).
The published run, seed 3101 to its end, gives 1.80. On `small-cache` at 0.20, seeds 1 to 3 give 3.88, 4.22 and 4.90, against 4.40, 4.59 and 5.36 in 0.4.0.
