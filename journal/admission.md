# One admission controller, and the threshold

Release 0.2.0 scored 2.4 on `swing` at load 0.55, up to 376 at 0.60, and about 900 at 0.65. Every waiting context is
recomputed once per promotion threshold, so a deep backlog wastes the time that would drain it. Admission had about ten
rules, and one rejection lowered the limit for ten minutes while retries waited for an empty queue.

All figures are single runs of the simulator on `small-cache`, with tuning seeds 1 to 8, and compare only within a table.
*Queue load* is the share of engine time that promotions take. Overload runs stop 200 s after the last scored arrival.

## The threshold

Load 0.65 needs a backlog of about 55 s of recomputes per engine at its third peak, whatever the threshold. These runs
have one tenant, 16 engines and the heaviest of eight seeds.

| Threshold | Peak queue load | Result |
|---|---|---|
| 360 s | 0.15 | 1.6% rejected, with `max_queue_load` 0.28 |
| 420 s | 0.134 | 2.87; the forecast reaches 95% of the limit |
| **450 s** | 0.119 | 2.84; it reaches 84% |
| 480 s | 0.116 | 2.79; waits reach 531 s over 12 periods |

We took 450 s. It is the shortest with a margin of over a tenth, and the limit cannot rise: goodput at load 1.0 needs it low.

The threshold alone, with admission off and 0.2.0's code at 480 s, gained most of the rest:

| Workload | 120 s | 480 s |
|---|---|---|
| `human-pauses` | 462, 308 (15 to 19% rejected) | 2.39, 2.37 |
| `large-cache` at 0.70 | 4.55, 4.21 | 2.99, 2.94 |
| `wide-fan-out` | 3.98, 3.80 | 3.24, 3.06 |
| `claude-code` at 0.20 | 3.96, 5.20 | 3.60, 4.06 |
| `swing` 0.55, mean completion | 230, 222 s | 216, 208 s |

Part of that is indirect. A program becomes a background program only when its slack covers a whole threshold, so fewer
short programs do.

With the host tier that made too many programs foreground programs, and `swing` went from 1.95 to 2.03. The tier now uses the default
`foreground_share`, 0.38 instead of 0.47.

## What each rule gains

Each row removes one rule, on 8 engines and seed 1. The burst is `overload-burst` at load 0.85. These runs precede the pacing
of retries and the heaviest tenant's 15 s rejection, whose gains follow the table.

| Variant | Goodput at 1.0 | At 0.8, one tenant | Burst: goodput; p99 |
|---|---|---|---|
| All rules | 0.635 | 0.778 | 0.861; 245 |
| The limit ignores foreground load | 0.448 | 0.661 | 0.828; 7.9 |
| It follows the present foreground load, not the peak | 0.611 | 0.804 | 0.897; 66 |
| No growth term | 0.629 | 0.759 | 0.810; 233 |
| Bound calls' prefills are no backlog | 0.614 | 0.596 | 0.838; 252 |
| Retries have the same limit | 0.432 | 0.649 | 0.783; 162 |
| Retries always wait for a queue load of 0.02 | 0.635 | 0.802 | 0.862; 358 |
| All tenants are rejected alike | 0.647 | 0.778 | 0.848; 222 |
| Threshold 120 s | 0.555 | 0.739 | 0.772; 467 |

- **The peak** costs p99 after a burst, and is there for the worst seed. Without it the limit rose in each trough, the queue load
  crept to 0.23, and one run in six at load 1.0 had a goodput of 0.49. With it, six runs had 0.61 to 0.66. Goodput has priority.
- **Bound prefills** were the signal that the overload tests lacked. A fan-out is bound to its parent's engine, and was invisible
  until it overflowed the cache. Counting it took `after-four-calls` from 438 to 233 s, and the test with one-call programs from 299 to 145 s.
  First calls do not count, because their estimate ignores a cached prefix.
- **The growth term** took `after-four-calls` from 299 to 163 s on the next version. Three times the growth rejected a harmless burst.
- **Pacing retries** addresses the cause of the 0.596 above. That variant was not run again; six seeds with all rules and pacing gave 0.77 to 0.80. The limit rose when the backlog
  drained, 100 retries per engine were admitted at once, and only 36% of the programs of the next four minutes were on time.
- **The tenant rule** takes the other tenants' rejections beside `greedy-tenant` at load 0.9 from 31% to 0. Rejecting the heaviest
  tenant after another's rejection took the service ratio of weights 3 and 1 from 1.9 to 2.85, for short programs, which have no backlog.
- **Usage** is the larger of a tenant's service and its backlog. Their sum gave weights of 3 and 1 a ratio of 3.5 at the default threshold. With the
  maximum, the fourth power of the usage ratio gave 2.7 to 3.3 over four cases, and the square 2.8 to 3.0.
- **Relaxing the slowdown target** to 2.85 lowers the peak queue load at 0.65 from 0.123 to about 0.095. The former 3.35 took every
  program beyond a slowdown of 3, which is why deeper limits had seemed to collapse.

## What failed

- **Lowering the limit by the recently rejected work.** It was meant to make a sustained overload shallow. Each rejection lowered the
  limit by more than it lowered the backlog, so at load 1.0 nothing was admitted for 1,000 s. A weaker form gained 0.03 over 12
  periods and lost as much over four.
- **Leaving the heaviest tenant's foreground load out of the others' limit.** With 200 Zipf tenants, the queue load overshot to 1.8 times the limit.
- **Counting recently admitted programs as backlog** for first requests. It gained nothing on `swing`, and rejected a burst of tiny programs.
- **The offered load as the signal.** It needs a program's mean service, which was measured as 1.3 s instead of 2.1 s in the first
  peak, because long programs had not finished. Foreground service has no such bias.
- **More capacity from the watermarks.** Nine variants of the watermarks, the cache reserve and the quantum moved the mean
  completion at 0.65 by at most 2%. In troughs the cache limits useful load to 0.58, against the fluid model's 0.635.

I had expected a constant deep limit to fail at load 0.8. It does not over four periods, because programs that pause after a
compaction are cheap to promote. Twelve periods on 4 engines give 0.73 at load 0.8 and 0.59 at 1.0.

## `claude-code`

At load 0.22, the mean p99 of six seeds fell from 418 to 7.7. Nine variants of placement and pacing constants gave 6.1 to 9.7, which
is within the seeds' spread. Most of the slowest programs make one call whose history of 50,000 to 170,000 tokens was evicted
during a human pause. That recompute alone takes up to eleven times their `alone_s`, so only more cache helps.

`promotion_budget.patch`, a rate limit on promotions, was not adopted: it scored 2.93 to 3.37 at load 0.65, but calls waited 1,890 s.

## Live failures

`scripts/measure_peak_failure.py` gave 2.65, 3.00 and 2.72 on quiet 8-core machines, before a new owner delayed its first measurement
until the hosts had attached. Afterwards the same seeds gave 2.70, 2.88 and 2.76 on a shared 32-core machine. Machines and other rules differ too, so this does not isolate that change.
