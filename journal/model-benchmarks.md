# Benchmarks with a model per call

## Problem

The tools treated a fleet's models as one, and a recording split a program by model. Nothing could measure one owner per program.

## What a call costs alone

| Rule for a parent from another model | Outcome |
|---|---|
| Its context is cached | Not built: no fleet can achieve that, so every switch would count as slowdown |
| Only the prefix is cached | Not built: a conversation that alternates would pay for its whole history at each call, which hides real delay |
| The start that the call's model has processed by then is cached (kept) | On idle engines, random programs in two models take their `alone_s` within 0.1% |

## Sizing each model

The slowdown belongs to programs, so no model has a target of its own. `plan` grows the models in proportion to their
service, and then shrinks each in turn. The result is a local minimum. The proportion alone overbuilds a steady model
beside one that has a burst. A search over all combinations was not built: each point is a whole simulation.

## `mixed-models`

16 engines, four periods, seeds 101 to 103, with no tuning.

| Policy | Load 0.55 | Rejected | Load 0.60 | Rejected |
|---|---|---|---|---|
| `plas` | 2.54 to 2.59 | 0% | 2.79, 2.83, 3.48 | 0.06%, 0.10%, 0.59% |
| `thunderagent` | 5.08 to 6.69 | 0% | 23.4 to 27.4 | 0% |
| `thunderagent`, each program counted in all of its models | 13.6 to 30.6 | 9 to 15% | 146 to 202 | 40 to 51% |

The last row was a defect of the baselines: the small model applied its own engines' limit on live programs to every program
that had called it. With that defect, on one seed at 0.55, `thunderagent-merged` gave 112 and `fcfs-admission` 417. Those two were
not repeated. A run of `fcfs` was stopped unfinished, and `autellix` was not run.

In the worst run of `plas`, all 48,133 rejections were of programs without a result. `swing` at 0.55 gives 2.42 to 2.43, as in 0.4.0.
A live replay on 6 + 2 engines (two periods of 300 s, time scale 3, stopped at 1,200 s) gave 2.11 against 2.16 in simulation, and
`plas check` found no violation in its 29,207 calls.

## Where the excess at 0.60 comes from

The large model's queue reaches the limit of admission. Prefill beyond the calls' new tokens, for seed 103:

| Calls | Count | Million tokens |
|---|---|---|
| Large, extending an older call than the last, mostly after a side call | 171,000 | 302 |
| Large, extending the last call | 434,000 | 227 |
| Small, at a switch (unavoidable) | 7,500 | 108 |
| Small, after a side call in the same model | 7,500 | 76 |

Two causes seemed likely. A context counts as active only for `idle_grace_s`, even while its program runs a call in another model.
And a call without a parent releases the program's other contexts in its own model. Removing each did not help, in one run of three
periods on 3 + 1 engines, in which the large model's load is 0.61:

| Variant | Rejected | Mean completion, s | Prefill |
|---|---|---|---|
| Unchanged | 3.1% | 338 | 1.38x |
| A context stays active for up to 60 s while its program is | 4.9% | 373 | 1.37x |
| No context is released before its program ends | 5.0% | 344 | 1.36x |
