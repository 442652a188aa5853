# The default scheduling policy

This is the policy of commit 4a00eae, which also has its experiments. [attained-service.md](attained-service.md) continues from here.

The goal: short programs' p99 slowdown of at most 2.8 on `swing` at load 0.55 on `small-cache`, with a
mean completion time no worse than `thunderagent-merged`, and one set of defaults for every scenario.

The sections up to "The engine" led to a slowdown of 2.72. [The second round](#the-second-round) has the
present defaults.

Unless a table says otherwise, the first round's runs use 8 engines, seed 101, 3,900 s of arrivals, and score those from
900 s to 3,300 s: one peak and its drain. Each is a single run. Seed 101 is a heavy one. "Prefill" is
prefill tokens over the minimum. Exploratory runs used a throwaway driver of the policy and the engines
without the shard, on the version of that moment, so compare only within a table.

## What sets the tail

The slowest short programs are nearly all decode, so their slowdown is step time / 8.2 ms, whatever their
place in a queue. A slowdown of 2.7 means steps of 22 ms and a utilization of 1 - 8 / 22 = 0.64. The peak
offers 1.03, of which young programs bring about 0.37. So the policy has two jobs: hold steps at 22 ms, and
store the other 0.4 of the peak's work until the trough without paying for it twice.

The measured utilization at the peak is 0.64 to 0.66, which is that limit. We expected slack from tool
delays to allow longer steps. It hardly does: among the 25 young calls of an engine, one has none. The
roofline of 2.2 needs the whole trough to drain the peak. What remains to gain is the recompute: with
`large-cache`, which has none, the same target gave a mean of 172 s instead of 192 s.

The target trades against the mean:

| Target | Short p99 | Mean, s | Prefill |
|---|---|---|---|
| 2.3 | 2.37 | 219 | 1.49 |
| 2.5 | 2.54 | 203 | 1.40 |
| 2.7 | 2.71 | 192 | 1.35 |
| `thunderagent-merged` | 5.70 | 197 | 1.54 |

Full runs on 16 engines with seeds 1 to 4 agreed. A target of 2.7 gave 2.68 to 2.76, with means of 192, 211,
226 and 229 s against 200, 214, 228 and 234 s. A target of 2.55 gave 2.57 to 3.03 and 203 to 245 s, because
the heaviest seed reached the overload ramp. So the mean, not the pacing, sets the default.

One shard of 50 engines (`plas sweep swing --engines 50 --periods 2 --seeds 11`) gave 2.72 and 186 s, against
6.39 and 202 s for `thunderagent-merged`.

## Each mechanism by itself

That round's policy through the real shard, less one mechanism or with one rejected design:
`python journal/experiments/scheduling_variants.py swing 0.55` at commit f1d3ab1.

| Variant | Short p99 | Mean, s | Long p99, s | Prefill |
|---|---|---|---|---|
| `default` | 2.72 | 190 | 3,744 | 1.27 |
| `no-late-binding` | 5.20 | 350 | 5,293 | 4.08 |
| `no-pausing` | 3.56 | 230 | 4,160 | 1.83 |
| `no-pacing` | 3.11 | 183 | 3,653 | 1.25 |
| `pause-any-size` | 2.72 | 194 | 3,761 | 1.33 |
| `young-by-service` | 2.72 | 191 | 3,811 | 1.30 |
| `no-young-retention` | 2.71 | 191 | 3,781 | 1.29 |
| `no-reserve` | 2.71 | 190 | 3,781 | 1.28 |
| `fixed-target` | 2.70 | 190 | 3,771 | 1.29 |
| `no-trend` | 2.72 | 190 | 3,744 | 1.27 |
| `target-2.4` | 2.45 | 205 | 3,957 | 1.37 |
| `reserved-engines` | 2.80 | 201 | 3,640 | 1.39 |

Late binding and pausing do most of the work, and pacing takes the tail from 3.1 to 2.7. From
`young-by-service` to `no-trend` the rows change nothing at this load. The retention bonus never gained more
than 1 s of the mean. The others mattered at higher loads, as below, and the variable target where the cache
has room: on `large-cache` it gave 2.44 and 181 s, against 2.71 and 172 s.

## The first version collapsed

Pacing with a pause watermark of 0.95 gave a p99 of 16, a mean of 636 s and 7.1 times the minimum prefill.
The same code without pacing gave 4.24 and 197 s. Deferred old calls pinned 96% of the cache, so every
context was evicted between two calls, young programs' too, and the recomputes deferred more calls. There
were two fixes:

- Pause old programs in the shard, well before the cache is full. At 0.9 the p99 was 4.0 to 4.4, and at 0.85
  it was 2.77.
- Keep a tenth of the cache from old calls. At load 0.58 that alone took the p99 from 5.49 to 2.76.

We then guessed that a fuller cache is better, because a stored context needs no recompute. It is not:
restore watermarks of 0.75, 0.65 and 0.5 gave a prefill of 1.38, 1.31 and 1.28 at about the same mean. Free
space keeps contexts through long tool delays, and those return sooner than a paused call does. The cliff
is still there: a watermark of 0.65 with a range of 0.25, which pauses an average context at 0.9, gave 14.7.

Pausing by attained service, which is what the policy's name suggests, lost to pausing by size. Weighting
the size by service gave means of 206 and 215 s instead of 193 s. A queued context is recomputed once per
threshold, so the cost of a backlog is its tokens, not its programs.

## Young by calls, not only by service

At load 0.58, "less than 2.5 s of service" gave a p99 of 3.12, and "at most 20 calls" gave 2.76. A short
program with large prompts must not be parked for 120 s. The count is of calls so far, and it is the same
20 that defines a short program in the score: an operator with another objective should change it.

A limit on service remains, against 20 enormous calls. At 1.0 times the average it helped the overload test
by 2%, and was the default for a while. Then `equal-length` showed that it parks half of all programs just
before their end (`large-cache`, load 0.45):

| Service limit | Short p99 | Mean, s |
|---|---|---|
| 1.0 | 8.78 | 249 |
| 1.5 | 4.09 | 206 |
| 2.5 | 3.47 | 202 |
| `fcfs` | 3.56 | 204 |

On `small-cache` at load 0.55, equally long programs are all young and overload the cache by themselves. The
first version gave a p99 of 30.8 and a mean of 920 s. Giving young programs their own watermarks, pausing the
small ones and restoring them in order of admission gave 11.6 and 384 s. `thunderagent-merged` had 18.0 and
409 s.

## Prefixes across programs

In the imported traces each user request is a program, whose 100k-token prefix an earlier program left on
one engine. An index of long prefixes took the p99 from 20.1 to 10.5 (`large-cache`, load 0.25; `fcfs` 9.2) and
from 18.1 to 9.7 (`small-cache`, load 0.1). It changed nothing in `flash-crowd` (2.71). Shortest-first young
prefills in bounded steps gave 10.0 against 11.1. Keeping finished programs' contexts for their successors
was a wrong guess: 11.1 against 9.9, and a prefill of 2.03 against 1.72.

## Admission

The signal is the queue load, because it is the quantity that runs away: promotions displace useful work,
which lengthens the queue. `overload-burst` at load 0.66, with a useful load of 0.59 before the burst:

| Rule | Useful load in the burst | Its worst 120 s |
|---|---|---|
| Refuse at 0.45 | 0.49 | 0.23 |
| Refuse at 0.3 | 0.49 | 0.29 |
| Refuse at 0.2 | 0.52 | 0.43 |
| Refuse at a projected 0.22; stop pacing from 0.17 to 0.22 | 0.57 | 0.52 |
| The same, but stop pacing from 0.02 to 0.06 | 0.62 | 0.53 |

Loosening the pace is what keeps the useful load. The last row would break the headline, whose peak reaches a projected 0.16 to 0.23. Twice the steady load for
600 s is only a little more than that peak, so no threshold separates the two well. The ramp starts at 0.21,
and the overload test pays for it.

Two faults came later. Siblings of a fan-out were each charged their parent's recompute, which refused 2.2% of
`wide-fan-out`. And a burst between two scheduling passes was admitted whole: 350 prompts of 60k tokens on
one engine waited for 493 s. Each admission now counts at once, which lets 27 of them in.

Tenants took four tries. Lowering a tenant's limit by at most 40% let a greedy tenant's retries hold the queue
load at 0.18 through the trough, and at load 0.8 12 to 15% of the other tenants' programs were refused at the
next peak. Lowering it by up to 80% fixed that, but an ordinary tenant's retries then kept it refused: on `swing`
at load 0.64, 758 programs were refused, up to 78 times each. Capping a tenant's demand at 1.5 times its received
service gave 600 programs and 39 times, and the refusals ended about 12 minutes sooner. But the greedy tenant
then looked ordinary as soon as it was refused, and 10 to 22% of the others were refused again. The cap now uses
the service from before the refusals began, times 1.6: 590 programs and 39 times on `swing`, and at most 0.15% of
the others beside the greedy tenant.

## What did not help

| Idea | Result |
|---|---|
| Engines for old programs only, more as the queue grows (16 engines) | Mean 203 s without. With 13%, 25% and 38% of the engines: 203, 206 and 215 s, at a p99 of 2.79, 3.15 and 12.4 |
| The same, only while young programs leave room | 201 to 202 s: not worth the code |
| Send new programs to a rotating half of the engines | 2.57 and 201 s, against 2.54 and 203 s: the same curve |
| Move a cached call to an engine with shorter steps | No change on `swing` and `mixed-speed`. On `wide-fan-out` with `large-cache`, 3.13 and 158 s against 2.88 and 152 s. Removed; it is in commit 54e5ba7 as `move_horizon_steps`. A paused call still moves |
| ATLAS, the critical path as the priority key | `wide-fan-out`: 4.36 and 180 s, against 3.58 and 173 s. A wide fan-out stays young while it takes an engine's whole step |
| Restore only to an engine with few deferred prefills | 192 s either way |
| Order the shard's queue by service, or by context size | Within 1% of longest waiting first. At the peak most calls leave by promotion |
| Evict large, or small, contexts first | 192 s either way |
| More initial slack and a lower target | 2.76 and 205 s, against 2.73 and 203 s |

## The engine

An engine plans a run of equal steps and computes its end in closed form. A decoding sequence's totals follow
from a step counter, so an event costs nothing per sequence. A call takes about three plans. Costs are integer
picoseconds, which makes a total independent of chunking and lets a grant be exact.

A call first lost a level as its own prefill added service. With 14 prompts of 100k tokens on one engine they
then evicted each other, and the prefill was 2.07 times the minimum. A call now keeps its level for 4,096 output
tokens.

## The second round

Stronger baselines called for a p99 near the roofline at the same mean. Lowering the target alone failed: at
2.45, seed 2's mean went from 192 to 212 s. A lower target stores more work, stored contexts are recomputed at
each promotion, and those recomputes store more work. So each recompute that is saved pays twice.

### A fast model, and its bug

A reference run takes 200 CPU seconds. A throwaway step-level model of the policy in a compiled language took
5, and matched the simulator on three seeds (191.0, 209.1 and 227.5 s against 191.8, 209.2 and 228.0 s). We
tried about 50 ideas on it, one at a time and with an evolution strategy.

The search soon found 2.46 and 193 s on seed 1, with a reserve of 45% of the cache. The real code gave 3.13 and
253 s. The model forgot a preempted call's output tokens, so each preemption enlarged its cache, and the search
had learned to preempt. A match at the starting point said nothing about the optimum. We repeated the search on
the corrected model, and kept only what the real code confirmed.

### Each mechanism by itself

Full runs on 16 engines, seeds 1 and 3: `python journal/experiments/scheduling_variants.py swing 0.55 SEED`.

| Variant | Change | Short p99 | Mean, s | Prefill | Refused |
|---|---|---|---|---|---|
| `default` |  | 2.39; 2.38 | 217; 235 | 1.30; 1.34 | 0.0%; 0.0% |
| `no-late-binding` |  | 3.95; 4.91 | 403; 440 | 2.99; 3.13 | 0.1%; 0.8% |
| `no-pausing` |  | 2.46; 2.54 | 225; 245 | 1.40; 1.46 | 0.0%; 0.0% |
| `no-pacing` |  | 3.05; 3.11 | 193; 205 | 1.17; 1.18 | 0.0%; 0.0% |
| `keep-abandoned` | No release after a compaction or a join | 2.39; 2.39 | 227; 249 | 1.41; 1.49 | 0.0%; 0.0% |
| `no-urgency` | Recomputes ignore urgent calls | 2.42; 2.44 | 228; 252 | 1.34; 1.42 | 0.0%; 0.0% |
| `no-context-weight` | Old calls in arrival order | 2.55; 2.89 | 228; 243 | 1.41; 1.43 | 0.0%; 0.0% |
| `reserve-0.1` | The first reserve | 2.41; 2.96 | 229; 245 | 1.43; 1.48 | 0.0%; 0.0% |
| `young-never-wait` | No queueing of young programs with slack | 2.39; 2.43 | 222; 242 | 1.38; 1.43 | 0.0%; 0.0% |
| `keep-paused` | No release at a pause | 2.39; 2.39 | 221; 239 | 1.34; 1.38 | 0.0%; 0.0% |
| `pause-any-size` |  | 2.40; 2.60 | 222; 239 | 1.37; 1.42 | 0.0%; 0.0% |
| `no-young-retention` |  | 2.39; 2.38 | 217; 235 | 1.30; 1.34 | 0.0%; 0.0% |
| `reserved-engines` | A quarter of the engines for old programs | 2.85; 2.89 | 233; 249 | 1.45; 1.48 | 0.0%; 0.0% |
| `young-30-calls` |  | 3.00; 3.04 | 196; 208 | 1.18; 1.20 | 0.0%; 0.0% |
| `fixed-target-2.2` | The roofline | 2.30; 2.33 | 253; 274 | 1.51; 1.56 | 0.0%; 0.0% |
| `fixed-target-1.85` | Half of `thunderagent` | 135.35; 173.45 | 515; 560 | 2.64; 2.79 | 14.5%; 15.9% |

Dead contexts mattered because LRU kept a compacted 60,000 tokens as long as a context in a tool delay. Urgency
is the form of engine pools that works: no engine is set aside, but recomputes go where no call limits the step,
and new programs avoid those engines because their steps are long. The retention bonus for young programs still
shows no gain.

Weighting old calls by context departs from pure least attained service, which starves the most-served calls
inside the engine whatever their size. On the model at one point, seed 1 had a mean of 299 s by service, 243 s by
service per token, 228 s with the square, and 223 s by size alone. The square keeps service in the order.

The target is a narrow choice. Over the tuning seeds, 2.40 kept the mean under `thunderagent`'s and missed 0.6 of
`thunderagent-merged` on about half, and 2.36 put the mean at or above it on three. We took 2.38.

On the model, none of these gained more than 1% of the mean at the same p99:

- Engines for promoted calls only, as many as the queue needs; packing new programs onto urgent engines.
- Slack for a first call; pacing by the second most urgent call.
- Ordering the shard's queue, or pausing, by service.
- Releasing a context after a move.
- A longer retention for larger contexts. The real code showed no gain either.
- Resuming a paused call on its own engine, which was therefore removed.
- Delaying promoted calls until 175 s, which would also bend the promotion rule.

### The cliff at load 0.60

The target rose only with the queue, which is too late: by then recomputes take a fifth of the engines' time.
The occupancy and the measured young load also overlap between the reference peak and a burst. The admission rate
times the young service per program does not: about 0.49 at most, against 0.57 or more. `swing` at 0.60, seeds 1 and 3:

| Variant | Change | Short p99 | Mean, s | Prefill | Refused |
|---|---|---|---|---|---|
| `default` |  | 3.06; 2.83 | 283; 246 | 1.56; 1.49 | 0.0%; 0.0% |
| `fixed-target` | The target never rises | 52.55; 24.27 | 399; 308 | 2.17; 1.83 | 7.5%; 4.4% |
| `no-lasting-saturation` |  | 3.37; 3.28 | 306; 262 | 1.69; 1.58 | 0.3%; 0.0% |
| `no-overload-decay` | It falls as soon as its signal does | 3.17; 2.80 | 307; 257 | 1.70; 1.55 | 0.0%; 0.0% |
| `no-admission-rate` |  | 3.27; 3.00 | 299; 253 | 1.66; 1.53 | 0.0%; 0.0% |
| `no-trend` | The queue load is not projected | 3.07; 2.75 | 288; 252 | 1.58; 1.52 | 0.0%; 0.0% |

That signal first fired on `flash-crowd`, and took its p99 on `large-cache` at 0.6 from 2.74 to 3.52. It now needs
full caches too.

### The steady load was not steady

The burst test took 0.65 for steady because 7,200 s passed without a refusal. Run for longer, the first policy
refused at 0.62 after 12,750 s and at 0.60 after 15,630 s. So its 86% of the offered load compared with a load that
it could not carry, and its 100% of the useful load compared with a run that was already thrashing. The test now
runs 18,000 s and divides by the offered load.

With a 30 s threshold the queue is at its limit for nearly the whole burst. On the model a limit of 0.33 gave a
useful load of 0.54 and a limit of 0.22 gave 0.57, with fewer refusals. Hence the weight of 1.5.

### Tenants

With fewer recomputes, no other tenant was refused at load 0.8 on ten seeds. At 0.9 up to 655 programs were.
A `fair_share_range` of 0.87 brought that to 0. So did 0.97, but it refuses the greedy tenant from 12 live
programs per engine, and left 9 to 17% more of its programs unfinished.

### Growth after admission

Programs that were admitted on a cheap call and then fanned out exceeded the progress bound. There were two causes.
Admission saw only queued calls, not the dozens of programs that were about to fan out. And all siblings followed
the first to one engine, however large they were. Longest waits in seconds, from
`journal/experiments/growth_variants.py`:

| Load | Before | Mean growth | Fast rise, slow decay |
|---|---|---|---|
| 8 branches of 20,000 tokens | 633 | 158 | 121 |
| 32 branches | 404 | 209 | 162 |
| Branches of 60,000 tokens | 349 | 234 | 198 |
| After four calls | 316 | 349 | 67 |
| 64 branches of 200,000 tokens, 16 engines | 645 | 177 | 137 |
| One call of 200,000 tokens | 525 | 461 | 313 |
| After a 30 s pause | 531 | 512 | 504 |

A plain mean forgot the fan-outs during the next programs' cheap calls. Only recent admissions are charged, so that
idle conversations cannot keep a fleet closed. The earlier fear that a charge would refuse `equal-length` was wrong.

The last two rows are admitted before any growth shows. An assumed growth would cover them, but by our estimate
only by refusing any burst above about 70 programs per engine, which is less than an ordinary peak. That is left to
`limits.live_programs_per_engine`. [progress-bound.md](progress-bound.md) continues from here.

### Programs just past 20 calls

Programs of 21 to 40 calls have a p50 of 1.9 and a p99 of 7.3 to 7.8. `thunderagent` had 8.1 to 8.6 for those of 26
to 40 calls on two other seeds. The slow ones have lost their context and wait for whole thresholds. We tried a
target that grows with each further call, with higher watermarks for a program that is behind it. On the model
that took their p99 from 8.2 to 7.3 for 1.3% of the mean, which the reference point does not have to spare.

### Shard size and latency

Fleets of many machines had scored 3.1 to 3.5 where the simulator gave 2.71. We suspected the policy's view of
time or of its engines. It was neither. One peak of seed 1, with a throwaway driver that delays messages:

| Condition | Short p50 | p99 |
|---|---|---|
| One shard of 16, 50 and 100 engines | 1.82, 1.85, 1.85 | 2.38, 2.39, 2.38 |
| Messages exchanged every 25 ms; every 125 ms | 1.83; 1.89 | 2.40; 2.46 |
| No messages for 2, 5 and 10 s in every 30 s | 1.86, 1.97, 2.36 | 2.51, 3.03, 4.34 |

The first policy also scored 2.72 live on one quiet machine, at real speed with two shards of 50 engines, against 2.69
simulated. Only stalls of several seconds reproduce the fleets' figure, so the policy was not changed for it.
