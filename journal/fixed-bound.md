# A bound that stays as it was published

## Problem

A model that tested 0.5.0 saw `worst_case_bound_s` rise after calls had been admitted. Each batch program raised it, as did dependencies in
another model, and one server at a speed of 0.002 took it to days, for all models. The simulations had missed that, because they compared each
wait with the highest bound of the whole run. They now use the bound at the admission, unless engines are lost.

Reading the proof again found one more gap. Step 1 assumes that admission sees all slots, but the calls that a shard
[holds during a burst](bugs/burst-exceeds-slot-limit.md) took none.

## Further slots

These options were compared by reasoning. The figures are from the formula.

| Option | Outcome |
|---|---|
| Always publish the bound with a full batch class | 568 s and 1,507 s for every fleet, instead of 549 s and 1,159 s |
| Batch programs share the interactive slots | Batch work then causes 429 for interactive programs |
| Batch calls get a fixed share of the promotions | 1,200 s leaves them 3%, and a bound of 7,500 s |
| Order by the bound at each call's admission | A program can then pass a waiting call twice, so step 2 fails |
| **Promote earlier by the time of the further slots** | Chosen. The promotion queue is idle for the first T of the worst case, which is room for about 0.6R slots |

It does nothing below 1.1R slots in use, so ordinary overloads are unchanged. What it cannot do:

- **Thresholds below the time of the batch slots.** With 120 s and both classes full, the published bound is 1,464 s instead of 1,013 s. 0.5.0 published about 1,600 s.
- **Shared engines.** One earlier call takes W there, which exceeds T, so a lower T gains nothing.
- **Dependencies beyond 1.7R.** Reserving slots for blocked calls would keep the bound. But 2,000 programs that each have a blocked call for a model with one engine would then get
  503 while that engine is idle. Either that or the bound must give way, because all of them can become runnable at once.
- **The 503 at the limit.** Any number of admitted programs can be idle, and return together. A fixed bound must refuse some of their calls.

## Slow engines

An engine below a quarter of the faster ones' mean speed is left out of the slots, the promotions and the bound. It still gets ordinary calls, which return
at the threshold. Together such engines have under a third of the others' speed. A ratio to the fastest engine was rejected: beside one GPU, it would leave out
100 engines of a tenth of its speed. A slow engine with the longest context or its own adapter stays in, because the route has no parameter for either.

## Fan-outs that admission did not see

Five programs per second, each with one small call and then 8 of 20,000 tokens, reach one engine. First calls wait in an overload, so their programs look
cheap. For a minute after a rejection, and while there is a backlog, the expected service of admitted programs now counts as backlog.

| Counted | Longest wait of a call, s | The same with two first calls | `swing` at 0.68 on 3 engines: rejected | At 0.80 on 2: goodput |
|---|---|---|---|---|
| Nothing | 1,972 | 1,465 | 1.0% | 0.65 |
| 30% of it, with or without a backlog | 1,448 | 763 | | 0.66 |
| What exceeds 30 s per engine | 1,379 | 731 | 1.0% | |
| **All of it** | 557 | 470 | 2.3% | 0.68 |

Each figure is one run, the last two on the seeds 9211 and 9210. A burst that arrives before any first call has ended still looks like one of small programs, which must be admitted: with
50 programs per second, a call waits 1,141 s. Its program keeps the bound.

## Idle engines

`tests/policy/random_fleet.py` had excused every wait under deadline placement unless all eligible engines were idle, and checked no rejection. It now
excuses only the two short waits below, and adds shared prefixes, timeouts and a low limit on slots. The former policy fails 6 of its first 12 seeds.

Instead of an exception in each rule of placement, a last step of each pass gives every idle engine a queued call. That step needed two exceptions. Claude Code at 0.26 on 8 `tiered-cache`
servers, seed 9205:

| A call whose context is on a busy server takes an idle one | Short p99 slowdown | Prefill over the minimum |
|---|---|---|
| Only once it is late by ten recomputes, as before | 2.21 | 1.09 |
| At once | 3.05 | 1.23 |
| **After waiting as long as the recompute takes** | 2.32 | 1.09 |

A reserved server is often idle for a moment between its short calls. Claude Code at 0.50 on 16 `shared-cache-ssd` servers, four periods, seeds 9204, 9206 and 9207:

| A reserved server takes a queued call | Short p99 slowdown | Mean |
|---|---|---|
| Never, as before | 2.85, 2.56, 2.73 | 2.71 |
| As soon as it is idle | 2.78, 2.79, 2.84 | 2.81 |
| After 1.5 s | 2.72, 2.58, 2.85 | 2.72 |
| **After 5 s** | 2.74, 2.56, 2.73 | 2.68 |

A flooding tenant's calls are still promoted only once per program and threshold while no engine is idle. Promoting all of them
[rejected 34%](attained-service.md) of the other tenants' programs.

## Linked models

A model's overload rejected every new program of a linked model for 15 minutes, even on idle engines, and one program sufficed to link them. Linking only
if most of a tenant's programs combine the models would not learn that they have stopped, because it rejects them. The overloaded model now refuses only
its own calls. The cost is that a program which does need it gets a retryable 503 at that call, and not 429 at its start.
