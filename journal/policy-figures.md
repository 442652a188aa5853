# The policy's figures for 0.5.0

All simulated figures were to be measured again after the last change of the policy, on seeds 601 to 603.
[docs/policy-benchmarks.md](../docs/policy-benchmarks.md) has the results, from 36ecced6. The first eight runs began earlier, on the policy of 075f779b.
One run on both gave equal results in every score.

About four cores were available for an hour, so this was left out:

- Several rows have one seed or 4 engines instead of three seeds and 16. The baselines, whose rules have not changed, were not repeated.
- The scenarios, and `swing` at 0.65 on 16 engines, are from [6fb0c1ed](late-calls.md#the-other-published-rows). The later changes need sessions, a host tier, several models or batch programs,
  which these lack. Repeats of `human-pauses` (2.63), `equal-length` (7.02), `flash-crowd` (3.06), `wide-fan-out` (3.13), `hour-long` (2.32), `long-pauses` (2.38) confirm that.
- The tables below left the page. They are from 0.4.0, or from the commits that [late-calls](late-calls.md) names.

Fresh seeds were worse in three places: the outage (3.67 on one seed, against 2.49 to 2.75), load 0.55 (3.04 on one, against at most 2.99), and small pools
(2 engines 6.42 against 3.36; subagents 3.72 against 2.89; long histories on local tiers 4.85 against 3.62). The placement by deadline had not changed, so this is the spread between seeds.
A threshold of 120 s on 4 engines gives 65.5 on `swing` at 0.55, and 51.3 on 0.4.0, each with 4.2% rejected.

| Earlier row | Figure |
|---|---|
| `swing` at 0.55 with promotion after 120 s | 2.66 to 2.72; longest wait 139 s |
| `mixed-models` at 0.55 | 2.56 to 2.58 |
| Claude Code on stock `tiered-cache` servers at 0.26; 0.28, 12 periods | 2.21 to 2.65; 2.36 to 3.02 |
| Claude Code on 48 stock `shared-cache-ssd` servers at 0.53 | 2.40 |
| The same on 8, at 0.60; 0.80 | Goodput 0.94; 0.57, with 30% rejected |
| Autoscaling with a period of 2,400 s, engines that start in 60 s | 2.44; 23.4 engine-hours against 21.3 |
| With a period of 21,600 s | 2.32; 36.1 against 54.0 |

## `swing` by load, in 0.4.0

Rows have six seeds, or three for 12 periods and for load 0.80. No call waits over 470 s.

| Load | Slowdown | With one tenant | Rejected | Goodput | Mean completion, s |
|---|---|---|---|---|---|
| 0.55 | 2.42–2.43 | 2.42–2.43 | 0% | 1.00 | 195–212 |
| 0.60 | 2.47–2.55 | 2.48–2.58 | 0% | 1.00 | 251–270 |
| 0.65 | 2.70–2.79 | 2.71–2.81 | 0% | 0.99 | 316–372 |
| 0.60, 12 periods | 2.67–2.68 | | 0% | 1.00 | 325–339 |
| 0.62, 12 periods | 2.85–63 | | 0.2–2.0% | 0.98–0.99 | |
| 0.80 | 1,200–1,300 | | 21–26% | 0.72–0.78 | |

At load 1.00, on 4 engines and one seed, goodput is 0.54. It would be 0.64 without the [reserve for light tenants](../docs/overload.md#admission).

Capacity is about 0.61. Four periods carry more, because long programs wait. Beyond capacity, the retries of rejected
programs count as slowdown. Steps take 1 / (1 − u) times as long at utilization u, so the floor at load 0.55 is about 2.2.

## The outage's worst seed

The remaining 11 engines are offered about 0.9 until the peak ends, against a limit of 0.62. Seed 602 has 751 short programs, so the eighth slowest sets the p99. Eleven exceed 3:

| Programs | Arrival after the loss | Where their time went |
|---|---|---|
| 3 turns of under 0.5 s | 2 to 15 s | Loads of 0.2 to 0.3 s, and slow steps while the lost engines' calls restart |
| 3 cold prompts of 170,000 to 250,000 tokens | 64 to 108 s | 8 to 21 s in the shard's queue, and then 22 to 48 s of decoding on full engines |
| 2 stored contexts of 234,000 tokens | 20 s; 140 s | 6 s in that queue; 17 s until the first token, for 5,000 new tokens |
| 3 stored contexts of 169,000 tokens | 5 to 25 minutes | Loads of 0.5 to 1.6 s, against 0.5 to 0.7 s alone |

No single rule causes these. The large prompts need a fifth of a full cache, and their prefill lowers their rank, which protects the many smaller turns. No change was tried.
