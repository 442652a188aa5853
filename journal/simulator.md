# The simulator

## Problem

Tuning a policy takes hundreds of runs, and one run of `swing` lasts 14,400 s. The target was 20,000
calls per wall second, with results that a live cluster confirms.

## Decision: drive the production cores

`plas simulate` runs `Shard`, `EngineGroup` and `SimulatedEngine` unchanged, and only replaces sockets,
the store and the clock. A separate step-level model would be several times faster, but each policy would
be written twice, and the benchmark would measure code that nobody deploys. That option was not built.

## Where the time goes

The first version did 4,500 calls per CPU second on a busy machine. A profile of 13,225 calls showed 425
Python function calls per model call and no hot spot: the largest function had 3% of the time.

| Part | Share |
|---|---|
| Engine: steps, batch, prefix cache | about 45% |
| Shard: requests, accounting, policy | about 28% |
| Driver, clients and workload | about 15% |
| Engine group: frames and the event heap | about 12% |

That was with a placeholder policy; the final one does about 3,200. So one core cannot reach 20,000 calls
per second without compiling the cores or bypassing them.

| Option | Result |
|---|---|
| One process per shard (kept) | Shards share nothing, so the results are identical to a serial run, which a test checks. Two shards: 4,483 to 6,904 calls/s on a 10 s run, start-up included |
| Heartbeats every 30 model seconds, by giving the cores a time scale of 120 (kept) | Not timed by itself. The policy still runs every 0.25 s. Running calls report progress less often than live, which affects only the priority updates between the calls of a fan-out |
| Stop when the last scored program has finished (kept for sweeps) | Same report, which a test checks. It saves only the part of the last period that follows that program's end |
| Tune the garbage collector | A wrong guess: collections take 2.5% of the time, because the cores' structs are not tracked |
| Commit every few model milliseconds instead of at every event | Not built. There are 2.4 commits per call, they take 4% of the time, and the delay would bias short calls |

## A second pass

A call takes about 545,000 instructions and 820 misses of a 1 MB cache (cachegrind), and the profile is
still flat. An engine plans 3.2 times per call: when the call joins the batch, when its prefill ends, and
when it finishes. None of these can go without changing the model.

The same run varied from 225 to 450 µs per call with the VM's neighbours, so the variants ran at the same
time on one core.

| Change | CPU saved |
|---|---|
| Decode events in a sorted list without stale entries, running sums, comparisons for `min` and `max`, a call's cost computed once for scoring (kept) | 7 to 8% |
| Rare garbage collections, as in the servers (kept) | 2 to 5% with the collector off |
| Huge pages in worker processes (kept) | 7 to 9% on 300 engines; nothing on 16 |
| Each worker decodes only its own shard's programs (kept) | Not timed by itself |
| `Sequence` as a class with slots, whose stores take 7 ns against a struct's 23 | Nothing |
| Debian's build of Python 3.11, against one without profile-guided optimization | 5% |

Before and after, alternately, in calls per wall second:

| Workload | Before | After |
|---|---|---|
| `steady`, 400 engines, an idle 8-core VM | 24,600; 26,400; 26,000 | 28,000; 28,700; 30,000 |
| The same on 6 cores of a busy VM | 13,500; 13,000; 12,400 | 16,700; 17,100; 14,700 |
| One period of `swing`, 16 engines, one core | 3,280; 3,940; 3,860 | 4,740; 4,340; 3,770 |

Outcomes were identical to the bit, except for one change: a progress scan that finds nothing no longer
splits a run of steps, which rounds their end differently. At the peak of `swing` that moved the p99
slowdown from 2.70 to 2.69.

## The scoring window lives in the file

A generated file is only meaningful with its engine count and scoring window, and the format has no
header line. A second file would be lost when the workload is copied, and guessing from the last arrival
is silent when it is wrong. So the first program carries an optional `metadata` field, which other
readers ignore. If no program arrives in the window, as after `head`, everything is scored and the report
shows the window that it used.

## Calibrating the load

The arrival rate is the load divided by the mean service of a program, whose distribution has a heavy
tail. The estimate uses evenly spaced quantiles of the call count for about 150,000 calls, and gives
2.114 s for `swing`. Arrivals stay Poisson, so a file's own load varies: seed 1 on 16 engines offers 0.542
for a nominal 0.55.

## Mistakes

- One period is a cheap but misleading proxy for `swing`. With no arrivals after the peak, the backlog
  drains freely. `autellix` with fixed-wait promotion scored 3.4 on one period and collapsed on four, and
  `thunderagent-merged` scored 4.65 against 7.5.
- The first `long-pauses` stopped 4,800 s after the last arrival, and 13 programs were unfinished under
  every policy. That scenario and `hour-long` now drain for 14,400 s.
- A workload cannot say that a new program's prefix is an earlier program's output, so an imported
  conversation's latest history is always cold. The import keeps it in the prefix, because a router that
  matches prefixes reuses all older history. That exposed a real gap: `plas` ignored prefix matches for
  first calls, and its p99 was 16.6 where `fcfs` had 5.3.

## Searching for violations of the proved bound

Handwritten attacks test what their author has thought of. `scripts/search_progress_bound.py` climbs over groups
of programs, with their sizes, fan-outs, pauses and return times, and over fleets and engine losses.

Its first 150 cases found nothing. The next 450 found waits of up to 1,350 s against a bound of 893 s. A
60,000-token call was preempted after 1,611 output tokens, and so resumed as a prompt that no longer fitted one
round of the round robin. The bound of a call therefore depends on its prompt plus its output so far, which is
what the search and `plas check` now use.

## Partial prefix sharing in imported traces

A program had one prefix, cut to what all of its parentless calls shared, so one subagent with its own system
prompt discarded the whole history. Truncating a parent's context would be exact, but the native API cannot
express it. A parentless call now has its own prefix, split wherever two such calls diverge. The prefill of 180
traces fell from 62.6 to 59.2 million tokens; their distinct blocks hold 53.7 million. The rest is each
program's history, which the next program computes again because simulated outputs are random text.

## The formula of `plas_desired_engines`

Utilization alone saturates in an overload, when it matters most. Demand is therefore the service given, plus the
mean service of each newly rejected program, plus the rate that would drain the backlog in the drain time. It is
divided by the utilization at which steps meet the slowdown target. This sizes the fleet so that no program needs
deferring, and so costs more than a fixed fleet when peaks are short enough to be deferred into the troughs. A
forecast from the arrival rate was not built: following this formula rejected no program in any run.

## The policy on attained service against 4a00eae

Each cell has 4a00eae and then the new policy, on seeds 2101 to 2103 over two periods. `equal-length` and
`mixed-speed` first regressed on these seeds and were then corrected, so their seeds are no longer fresh.
`wide-fan-out` remains about 18% worse for short programs.

| Scenario | Short p99 | All p99 | Mean completion, s | Rejected |
|---|---|---|---|---|
| `equal-length` 0.55, `small-cache` | 9.05 to 9.49; 8.15 to 8.87 | 9.05 to 9.49; 8.15 to 8.87 | 329 to 344; 346 to 374 | 0% |
| `flash-crowd` 0.6, `small-cache` | 3.15 to 3.46; 2.72 to 2.99 | 3.15 to 3.63; 3.15 to 3.91 | 172 to 197; 174 to 199 | 0% |
| `greedy-tenant` 0.55, `small-cache` | 2.38; 2.42 to 2.43 | 3.39 to 3.99; 3.35 to 4.10 | 178 to 193; 176 to 192 | 0% |
| `hour-long` 0.55, `small-cache` | 2.29 to 2.32; 2.31 to 2.34 | 2.48 to 2.78; 2.38 to 2.77 | 291 to 317; 284 to 309 | 0% |
| `long-pauses` 0.55, `small-cache` | 2.38 to 2.40; 2.37 to 2.40 | 2.39 to 2.45; 2.40 to 2.43 | 353 to 368; 345 to 355 | 0% |
| `mixed-speed` 0.55, `small-cache` | 2.25 to 2.28; 2.25 to 2.30 | 3.28 to 3.41; 3.36 to 3.58 | 171 to 177; 167 to 173 | 0% |
| `steady` 0.65, `small-cache` | 2.40 to 2.47; 2.40 to 2.41 | 3.66 to 4.36; 3.25 to 4.01 | 209 to 226; 198 to 216 | 0% |
| `swing` 0.55, `large-cache` | 2.31 to 2.34; 2.43 | 3.29 to 3.55; 2.99 to 3.11 | 173 to 178; 169 to 174 | 0% |
| `wide-fan-out` 0.55, `small-cache` | 3.00 to 3.29; 3.52 to 3.91 | 7.45 to 7.79; 7.00 to 7.34 | 165 to 171; 170 to 176 | 0% |
