# Forecasting the growth of admitted programs

This mechanism and its experiments exist at commit 4a00eae only. [fair-promotion.md](fair-promotion.md) replaced them.

Admission reserved one high moving average of follow-up prefill for every recent program. The independent
review showed that four programs that repeat a fan-out then got most other programs refused, on a fleet at
24% utilization. Two repairs of that average [had failed](progress-bound.md#after-the-independent-review). It
could not tell a program that has not grown yet from one that never will.

The replacement is a life table. Each program counts once, with its peak demand, and is expected to grow as
earlier programs did from its present age on. A one-call program thus leaves the reserve once it is older than
the programs were when they grew.

The simulator is deterministic, so each simulated figure is one run. Waits are the longest of a call and of a program,
in seconds. "Before" is `ea3fc45`.

```
export PYTHONPATH=.
python journal/experiments/growth_variants.py [--review | --seeds 500 700] [--without forecast|surge]
python journal/experiments/refusal_variants.py light 100 300
python journal/experiments/refusal_variants.py tenant 1001 1002
python -m journal.experiments.review.mixed_loads PROCESS_COUNT PATTERN SEED...
```

| Load | Before | After |
|---|---|---|
| Four programs repeat 64 × 20,000 tokens: programs refused | 78% | 0 |
| Light loads 100 to 299, not tuned on: loads with a refusal; programs refused | 35; 12,052 | 4; 119 |
| The review's base overload (1,013; 186 with no reserve) | 121; 120 | 98; 95 |
| Its three rounds of three branches (537; 186) | 174; 173 | 153; 152 |
| Its 30 s pause with retries (1,271; 191) | 1,297; 191 | 576; 185 |
| Overloads 500 to 699, not tuned on: loads over 240 s | 80; 9 | 77; 9 |
| Overloads 300 to 399 | 36; 3 | **39; 4** |
| A surge of 32-way fan-outs, spread over 4 or 40 tenants (`f-*tenants`, seeds 7 and 8) | Calls 78 to 176 | **587 to 701**; 172 |
| A burst of fan-outs after a 600 s pause (`c-pause-600*burst`) | Calls 77 to 139 | **289 to 305**; 172 |
| Another tenant's programs refused around those spread surges, seed 1 | 573 and 749 | **2,436 and 2,249** |
| `plas bench`, three alternating runs on a slow host: scheduler CPU per call, µs | 318, 321, 326 | **344, 344, 350** |
| The same: added p99, ms | 47, 46, 46 | **53, 51, 62** |

The benchmark also includes that version's changes to the store, and runs the forecast's timers 40 times as fast.
We did not separate the two.

The bold rows are the cost. The old average stopped admission at the first large fan-out, which was right in those
overloads and wrong on a light fleet. We chose the design under which programs keep the bound in both.

## The steps

Light loads 0 to 99 and the review's loads were the tuning set.

| Variant | Result |
|---|---|
| Growth decays from when it is seen, and its program counts from when it leaves the bucket | Base overload 627. A backlog delays the exits, which lowers the mean and admits more. Both now decay from the exit |
| A safety factor of 1 instead of 1.5 | One call of 200,000 tokens: 243 instead of 189 |
| The parent's recompute as part of the demand | Three rounds: 136 instead of 154, and little else. Not adopted |
| Members of young buckets count as a quarter of a sample | 32 branches: 289 instead of 149 |
| Members of old buckets do not count as samples | 417 refusals instead of 0 at load 0.18 (`e-chat-and-long-agents`). Weighting them by their exact age left 279 |
| Buckets that double instead of growing by half | The same waits within 7 s, and about twice the refusals in two light loads |
| One window of 120 s for all buckets | 272 instead of 94 if large calls follow many one-call programs |
| No forecast beyond an age of 240 s | A 300 s pause: 1,461 instead of 139 (finding 25) |
| Restored programs start at age 0 | 450 refusals after a takeover instead of 0 (finding 26) |

## Surges

Earlier traffic dilutes the growth of a new kind of program (finding 27). The figures are for `a-recovery-32`,
seeds 1 to 3.

| Reserve for arrivals above the usual rate | Longest wait of a call | Cost |
|---|---|---|
| None | 509 to 676 | |
| Per shard, over 10 s | 341 to 424 | Over 30 s, the reviewer saw 36% refused at load 0.17 |
| Per tenant, over 30 s (chosen) | 145 to 189 | One of 100 light loads has 4.5% refused |

The reviewer also summed the tenants' reserves, which took the surge of 4 tenants to 193 to 216 s and did
nothing for 40. We left it out, because one tenant's guess would then refuse the others.

## Fair shares

Two more causes of refusals below capacity turned up.

- **A tenant with 95% of `swing` had a third of all programs refused at load 0.55**, and 6% at 0.45. Its limit was
  87% lower by its share alone. The second half of that reduction now needs refusals, and both loads have none.
  Inferring the refusals from the two shares failed among few tenants (finding 28), so they are summed directly.
- **A large tenant's reduced program limit counted the idle programs of others.** Counting its own took
  `a-cold-mix` from 176 refusals to 0. At the full limit, small tenants now have 39 to 47 refusals instead of 25 to 32
  (`f-idle-limit`).

Two remain. A burst of 1,000 one-call programs, on a shard whose other programs all fan out, has 70 to 76%
refused (`a-burst`), as before. And idle programs fill the program limit.
