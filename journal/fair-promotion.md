# A progress bound that can be proved

[weighted-slots.md](weighted-slots.md) replaced this queue and its proof. The engine's rules below remain.

The first policy promised 240 s, kept it with forecasts, and could prove only 14 years. With no fault, 300 idle
programs of 60,000 tokens that returned to one engine waited 462 s, and small programs waited as long. The goal was a
proved bound of at most 900 s at 60,000 tokens and 240 s at 2,000. docs/scheduling.md has the result and its proof.

## The obvious proof is wrong

The plan was ordinary fair queuing: with at most R programs, a call of cost c waits at most R × c. That holds for
processor sharing, but a prefill cannot be shared, because hundreds of partial contexts do not fit a cache.

| Queue | Counterexample |
|---|---|
| Deficit round robin, a deficit per program | R largest calls fill their deficits in the same round. A small call then waits R × 14.6 s |
| Self-clocked fair queuing | The same: virtual time jumps to the common tag of the large calls |
| Earliest deadline first at arrival + R × c | A program that is served early submits again, so its reservation is used twice. Medium calls keep the engine busy until all large ones are due together |
| Weighted fair queuing | Correct only if a served program keeps its slot until its virtual finish. Its next call inherits that debt, so the bound depends on its previous call |

No queue can reach R × c for all sizes. Let R large calls arrive, and refill each freed slot with a stream of much
smaller ones. Under a bound of αRc the small calls need a share (1 - x)/α of the engine while a share x of the large
ones remain. The large ones then finish in time only if α ≥ e/(e - 1) = 1.58.

These were rejected on paper:

- Every call waits aRc and then has a deadline bRc later. That is provable if 1/a + 1/b ≤ 1, so α = 4 and R = 140,
  which an ordinary peak reaches.
- Size classes with fixed shares: the two targets alone need more than the whole engine at R = 400.
- A limit on the total cost of open calls: dependent calls and outputs grow after they are admitted.

We kept the first of these for cheap calls only, with a = 6, beside a round robin whose quantum is one whole ordinary
call. Larger calls pool their deficits, so no burst of them can form. They pay for that with a factor ln R. The cliff
above 65,536 tokens is in the proof and not in normal behaviour: large calls alone are served in order at full rate.

R = 344 is the largest limit that keeps 900 s. A quantum of 61,440 tokens, with an overtaking share of a quarter, was
the first choice. The adversarial search then found a 60,000-token call that was preempted after 1,611 output tokens,
fell into the large class and waited 1,350 s.

## What else the proof needed

- **Only the shard promotes.** With engines promoting as well, an engine's own queue was unbounded. An engine now
  returns a call that has waited for the threshold. That also moves calls off slow engines.
- **No other call runs beside an overdue one.** 128 calls that share a 262,144-token prefix make a step take 0.3 s,
  which would triple the cost of a 60,000-token prefill.
- **A quantum of 64 tokens, not 256.** At 256 the cost is 1.70 s instead of 1.48 s. On `swing` 256 gained 1% of the mean.
- **Open-loop dispatch** at worst-case cost needs no feedback from engines, but would idle them if the calls are cached.
  So a promoted call may also take one ordinary placement, for 8 s.

Letting a promoted call rank first among background calls after its quantum seemed to protect its recompute. It
displaced larger contexts instead: at load 0.60 the p99 went from 3.8 to 60.

## What deleting the forecasts cost

Four loads miss the limits that the growth forecast kept, and their tests are strict expected failures. A call waits 246 s
with 32 branches, 294 s with a fan-out after four calls, and about 250 s after a 100 s pause, instead of under 240 s. Calls of
200,000 tokens behind one-call programs wait 235 s instead of under 180 s. Small changes of the defaults change that set. The
other growth loads were recovered by one rule: while a tenant is being rejected, its queued first calls count as a whole
average program. Applied at all times, that rule rejected 14% of `equal-length` and doubled its p99.
