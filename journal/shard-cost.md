# A scheduler's cost per call, and past saturation

All runs were on a shared 32-core virtual machine.

## Past saturation

In two of three overloaded runs of eight schedulers, calls waited 70 s and the schedulers took twice their memory ([vacuum-writes](vacuum-writes.md)).
The guesses, a balancer that starves a shard and resends after `shard_at_capacity`, did not show in any run below. Three other defects did.
Those two runs kept no logs and were not repeated, so it is an inference that they had these defects.

```sh
plas bench --rate 5000 --programs 16000 --engines 400 --schedulers 4 --gateways 1 --engine-hosts 1 --workers 1 --warmup-s 8 --duration-s 35
```

After 10 s, `taskset` moved all schedulers to one core. One of them was then stopped for 4.5 s, or else got another core.
With evenly starved schedulers nothing moves, which is why earlier attempts had failed.

| Defect | Evidence | Change |
|---|---|---|
| A wait for a core counted as a slow link to the store, because the round trip omitted only CPU time | Three schedulers reported 420 to 500 ms and one 20 ms. It took all shards, became slow and lost them again, with up to 10 takeovers in 21 s. Three of five runs moved shards of a live scheduler | `WaitTimer` counts ticks, and a late tick counts as one. The same load reported 8 to 23 ms, and none of four runs moved such a shard |
| A lost shard stayed in memory | It has reference cycles, and the thresholds make a full collection take days. 96% of its blocks remained | A collection follows within 4 s. It took 34 ms for 5,000 programs |
| Each `EngineShare` summed all engines | A heartbeat's shares took 8, 24 and 378 ms for 50, 100 and 400 shared engines, in an interval of 250 ms. A stall of 4 s shares all engines of a shard | One sum per frame: 0.2, 0.6 and 2.4 ms |

The first two are in 0.4.0 too. The kernel's run queue time would not have covered steal time, so the timer does not use it.
The changes do not shorten the waits of the overload itself: the longest were 8 to 25 s, against 11 to 19 s before.
Adding 400 engines to one shard still takes 0.9 s, against 16 ms for 50.

## Work per call

`experiments/shard_cost.py` records the input of one shard of the full benchmark, and replays it without I/O.

| Version | Function calls | Bytecodes, with 10 per function call | Instructions | CPU in three runs, µs |
|---|---|---|---|---|
| 0.4.0 | 207 | 8,770 | 455,000 | 186, 194, 189 |
| Before | 279 | 11,580 | 634,000 | 266, 267, 264 |
| The policy derives a call's state and age once | 253 | 10,910 | Not run | Not run |
| The core also skips repeated and inapplicable checks | 234 | 10,350 | 583,000 | 252, 242, 242 |

**The target, less than 0.4.0, is missed by 28%,** in the shard without its driver. The replay's output, and the programs of `plas simulate` on three kinds of cache, are identical before and after.
No function has over 3% of the bytecodes. The rest of the difference is spread over pools, tenant shares, branches and phase times, and
removing it would take inlining across their modules. Reusing a program's last record for its snapshot would save an estimated 2%, but a change
that is not logged would make that record stale.

Garbage collection is no cause of pauses. The state of calls is untracked, so 9,600 calls caused no collection. With 5,000 programs,
a forced young one took 2 ms and a full one 7 ms.

## The embedded record, and fewer snapshots

Instructions per call in the same replay, each change on top of the previous one. The first row is from [call-rate-limit](call-rate-limit.md#changes).

| Version | Instructions | Against 0.4.0 |
|---|---|---|
| Direct stores to struct fields, and half the snapshots | 536,000 | +18% |
| [Compactions that wait for their share](disk-limit.md#what-was-tried), with a few unrelated commits | 528,000 | +16% |
| `Program` embeds its `ProgramRecord`, and a log entry is a shallow copy of it | 512,000 | **+13%** |

The embedded record leaves the replay's output identical. It does not keep the lists of calls, attempts and members: that would save the copy too, but
each entry would then free objects that have left the CPU's caches.

What remains is as flat as before. Of 7,600 bytecodes per call, no function had over 4%. About 5% are the policy's periodic visits to its 200 tenants, which the benchmark's time scale
makes 40 times as frequent as in a real fleet. The 24 calls of `min` and `max` cost an estimated 2.5%, and keyword arguments of structs 1%; neither is worth its replacement.

The fixed cost of a SQLite commit is flat too. A commit of four results takes the writing thread 0.5 ms with cold caches, and no statement has over 6% of that.
