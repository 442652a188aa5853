# Tenant fairness worked against only one heavy tenant

**Found by** a model, testing the candidate for 0.4.0. Beside four heavy tenants, a tenant below its share had 71% of its programs
rejected, and none beside one. Weights of 3, 1, 1, 1 and 1 gave a service ratio of 1.3.

**Cause.** Admission discounted the backlog of only the heaviest tenant, and only that one yielded. The second heaviest then filled the limit.

**Fix.** Every tenant above the mean usage yields after a lighter one's rejection, and heavy tenants leave a reserve of the limit
free. Discounting every heavier tenant would let new tenants exceed the limit without bound; a reserve only lowers it. The mean is
computed with the other measurements, so an admission takes constant time. A takeover forgets both rules until the next rejection.

Single simulator runs. Rejections are the light tenant's beside four heavy ones; goodput is that of `swing` on 4 engines, seed 1.

| Reserve | Rejected | Goodput at load 0.8 | At 1.0 |
|---|---|---|---|
| Before the fix | 74% | 0.76 | 0.64 |
| 25% | 9% | 0.71 | 0.61 |
| 40% | 3% | 0.71 | 0.53 |
| **25%, plus the programs admitted since the last measurement** | 0 | 0.71 | 0.54 |
| 15%, plus those; fails a test of two weights in test_scores.py | 0 | 0.71 | 0.60 |

The cap of 75% came after these runs. It keeps overestimated programs from closing an idle fleet. The weights now give 2.8.

**Cost.** That goodput, beyond capacity. Without the wider yield it is also 0.71, so the reserve causes the loss.
On 16 engines and three seeds, goodput at load 0.8 is 0.72 to 0.78; six seeds gave 0.77 to 0.80 before. Over 12 periods at load 0.62,
the worst seed's p99 slowdown rose from 25 to 63. Load 1.0, which gave a goodput of 0.65 to 0.66 there, was not measured again.

**Tests.** tests/policy/test_tenant_fairness.py.
