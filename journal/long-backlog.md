# A long backlog on full servers

The targets: with 17,000 agents behind 112 full servers, a call costs a scheduler at most twice the CPU time of one without a backlog, and no event takes 100 ms.
All figures are single runs with mock servers, on a 32-core machine with a load average of 20 to 70.

| Agents | Scheduler's CPU time per call, ms |
|---|---|
| 3,400, which all have a slot | 2.9 |
| 17,000 | 3.6 |

That was before the changes below. After them, the longest event with 17,000 agents was 99 ms through a takeover and a host's crash, and 144 ms at a [gateway's crash](event-budgets.md#what-remains-above-100-ms).

## Ten times the calls

A shard admits at most 640 programs per engine, so we gave each of 17,000 programs ten calls. Two such shards shared the 112 servers. One scheduler was killed, then one of two hosts, and then the servers began to answer.

| Cause | Before | Fix | After |
|---|---|---|---|
| Each round scanned all held calls of a takeover for the next ones | 17 s of CPU time for the takeover | A heap | 12 to 14 s, which is the queueing of each call |
| Each report to the balancer visited all open calls | 150 ms twice a second, or 30% of a core | Above 8,192 calls, the programs take turns in a sample | 6% of a core for the whole scheduler |
| A backlog changed its class in one pass | 1.1 s with 100,000 calls | 4,096 moves per round | Not among the longest events |

The longest event was then 70 ms, the peak memory 583 MiB, and the backlog drained at 900 calls/s on the remaining host until the run ended. Before the last fix, the two schedulers once exchanged their shards as the servers
began to answer, at a load average of 55. That run logged no reason, so the long pass is only the probable cause. Running totals would make the report exact, but not for several context lengths or variants.

Two more changes leave every decision as it was, and a simulation of 28 servers gave identical results:

| Work | Share of the scheduler's time | Fix |
|---|---|---|
| A passed call's prompt was hashed again ten times a second | 7% after a zone's loss | The last 1,024 prompts keep their prefixes |
| The union of all excluded tenants was rebuilt after each stream | 7% with 17,000 agents | A counter |

An engine also tests first the call that last refused a delay. The gain of these three was not timed reliably.

## Two leads

**Idle slots after a takeover** (450 to 620 of 770 in use) need no takeover. With histories of 400 KB on 768 slots, 744 were in use at first, and 693 to 712 from 50 to 100 s, with and without one. With a
tenfold cache it was 603 to 720, which refuted our guess of the cache's watermark. The host's log showed background calls that its pacer held beside free slots, because it predicted 1.2 s for each prefill, which would
delay the foreground streams. That is its job, and only a mock's prefill is free.

**Four aborted requests** in one run of 17,000 agents did not recur in nine runs, of which two had starved servers and hosts, and one of those used the code of that time. The run preceded the rule that
only tokens confirm a slow server, and a move to a faster engine is the likeliest cause. We could not prove that.
