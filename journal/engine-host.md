# The engine host

Figures are from a 32-core AMD EPYC VM that other work kept at a load average of 30 to 80.

## One timer, and how often it may fire

**Problem.** One process has to run 500 engines at real speed on one core. At the peak of `swing`
that is over 3,000 calls/s, so the budget is about 300 µs per call.

Engines never tick. Each names its next event, `EngineGroup` keeps a heap of them, and the host has
one timer for the earliest. The first version fired that timer whenever an event was due, and also
flushed after every incoming frame. A profile at 2,000 calls/s put 30% of the samples in the event
loop and the kernel and 13% in writing frames, against about 30% in the engines.

The change: every flush goes through the one timer, which fires at most every 4 ms. Same workload
file (`steady`, 500 engines, load 0.99), one run each, one after the other:

| Calls/s | Flush at once, µs per call | Every 4 ms |
|---|---|---|
| 1,040 | 420 | 370 |
| 1,750 | 291 | 273 |
| 2,100 | 304 | 268 |
| 2,350 | 285 | 237 |

That is 6 to 17%, less than the profile suggested: on a loaded machine the wakeups were already
merging, with a mean lag of 2.5 ms. The cost is 2 ms of added latency on average, which the time
scale multiplies. The benefit to schedulers, which receive fewer frames, was not measured.

Standalone engines have a timer each and no minimum interval, because each reply is its own write.

## Rebalancing without a coordinator

[A balancer](fleet-servers.md) has replaced this design. Its code and the experiment are in release 0.4.0.

**Problem.** A shard's programs can use only its engines, so a lost or added host must not leave the
shards uneven. All hosts see the same counts at the same time, and a drain takes up to a minute.

| Rule | 200 hosts of one engine, 2 moves needed | 10 hosts of 30 engines, 75 needed |
|---|---|---|
| Act as soon as counts differ | 26 drains (52), 60 s | 93 (98), 110 s |
| Wait for 8 s of stable counts | 26 (75), 70 s | 93 (96), 115 s |
| Act with a probability that sums to 0.25 per second over the cell | 2 (2), 55 s | 75 (75), 70 s |
| Both (chosen) | 2 (2), 68 s | 75 (90), 205 s |

Median drains, the most of 20 seeds in parentheses, and the median time until balance, with drains of
1 to 60 s: `PYTHONPATH=. python journal/experiments/rebalancing_variants.py`.

I expected the wait to stop the herd, and it does nothing for that: every host's wait ends in the
same second. The probability stops it. The wait stays for another reason. A new owner announces a
count of 0 until its hosts attach, and a restarting host is missing for seconds; neither should move
an engine and its cache. It makes a large correction three times slower, because each finished drain
restarts it.

Two details came from reasoning, not from runs:

- Schedulers announce draining engines separately. If they vanished from the total, each drain would
  lower the even share and start further drains.
- The destination is chosen when the drain ends. A drain that proves needless returns the engine to
  its own shard.

## The ledger

The ledger is written from outgoing frames and from a scan twice a second, and not by the engines, so
it costs nothing when it is off. A result that waits for an owner is in no frame and no longer in an
engine, so the scan includes unacknowledged results.

## CPU per call

The target run is in `docs/engines.md`. A second profile of it, with the host saturated, led to these:

| Change | Gain by itself |
|---|---|
| Look for streams only on engines that have a streaming attempt, and skip the progress scan of an engine whose calls are all recent | The stream scan had 8% of the samples, with the events that it ran. With the core's changes in `simulator.md`: 407 to 385 µs per call on 200 engines |
| Transparent huge pages, through `PYTHONMALLOC=malloc` and `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 385 to 340 µs, for 8% more memory. A scheduler saved 9%, and a gateway nothing |

Those three clusters ran once, at the same time on the same cores. Every event touches an engine whose
objects have left the CPU's caches, which is probably why the page size matters.

The margin is still thin. CPU per call rises with the number of calls on an engine: finding the least slack
of the young calls had 20% of the samples in overload, and progress reports 7%.

Deadlines only rise, so the policy now keeps lower bounds of them in order, and refreshes only the lowest.
That cut the engine policy's share of a simulation from 15% to 9% in overload, and from 11% to 9% in
`swing`, with identical results. Only ending the scan at the first call in full debt gave 10% and 11%.

With all changes, 2,800 calls/s on 500 engines took 275, 218 and 234 µs per call on three VMs, against 304,
266 and 257 before. At 40,000 live programs both versions saturate the core.

Halving the flush interval from 4 to 2 ms halves the mean lag. Run once beside adef3c1, on a core each, the host
took 212.7 against 209.0 s of CPU: 7% more in the first, lightly loaded 50 s, and no more at the end.
