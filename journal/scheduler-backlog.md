# The tail at 20,000 calls a second, without a disk

With the store on tmpfs, the added p99 was 133, 591 and 823 ms against a target of 200. [call-rate-limit](call-rate-limit.md) blamed stalls of commits, of unknown cause.

## The stalls

`experiments/time_table.py` now logs where a process is when it has sent nothing for 0.1 s, and PostgreSQL's wait events during each commit that takes longer.
These runs were on idle 32-core virtual machines.

| Runs | p99, ms | Longest commit, ms | Processes that stalled | Steal time, cores |
|---|---|---|---|---|
| The first on a new machine, 30 s | 1,376 | 193, mostly waiting for a standby | 93 times, for at most 0.15 s, mostly computing | 0.6 |
| The next three | 193, 170, 169 | 76, 55, 66 | None | Under 0.1 |
| Four of 20 s, after the memory had been written once | 113 to 140 | 27 to 40 | None | Under 0.1 |
| One of 185 s, with checkpoints, archiving and a full log | 631 | 70 | Once, for 0.11 s | 0.8 |

**No commit or process stalled for 0.4 s.** Checkpoints, locks, garbage collection and the collapse into huge pages left no trace. Both slow runs had a backlog instead:

- A virtual machine's host provides each page of memory at its first use. In the first run the store's processes spent three times as long in the kernel as in the next,
  and the backlog from its start took 30 s to clear.
- In the long run, the slowest 1% of the calls spent 536 ms between their arrival at a scheduler and their dispatch, and 87 ms on their result, which passes queued requests.
  The p99 stayed between 200 and 750 ms for 80 s, and then mostly between 110 and 190. Steal time is the probable cause, but it was not recorded by interval.

A scheduler takes 375 µs per call at this load, and 340 µs with a backlog, so it has 15% of slack. A core that is slower than that builds a queue, which clears as slowly.
The two earlier runs cannot be examined any more. They had at most 0.1 cores of steal time, so their cause may differ.

## Two cycles per commit

A busy scheduler handled its whole inbox, built the batch and only then read its sockets. The store had answered after 7 ms, but the replies left after 14,
and a request that arrived in between waited for the next commit. Above a utilization of 0.75 it now handles the inbox twice per commit. Single runs of 20 s on one machine:

| Cycles per commit | p50, ms | p99, ms | A commit as the scheduler sees it, ms | Commits/s | Scheduler, µs per call |
|---|---|---|---|---|---|
| 1 | 78 | 140 | 13 | 579 | 378 |
| **2** | 61 | 113 | 7 | 549 | 378 |
| 3 | 66 | 124 | 8 | 459 | 382 |
| 4 | 61 | 116 | 7 | 464 | 378 |

A scheduler below that utilization sleeps for part of each interval, and answers as early without a further wakeup.

## Final runs

The command of [disk-limit](disk-limit.md) as plain `plas bench --store postgres` at 861aacc1, alternately on the disk for 75 s and on tmpfs for 25 s. The machine's memory had been written once.

| Store on | Calls/s | p50, ms | p99, ms | Longest, ms | KB per call | Scheduler, µs per call | Steal time, cores |
|---|---|---|---|---|---|---|---|
| Disk | 13,884 | 1,999 | 7,317 | 11,127 | 33.9 | 355 | 3.32 |
| Disk | 16,856 | 1,830 | 5,285 | 6,900 | 35.0 | 303 | 0.01 |
| Disk | 17,010 | 1,760 | 5,137 | 9,948 | 35.5 | 306 | 0.01 |
| tmpfs | 20,019 | 177 | **585** | 766 | | 353 | 2.84 |
| tmpfs | 20,012 | 60 | 106 | 203 | | 379 | 0.01 |
| tmpfs | 20,001 | 62 | 134 | 309 | | 380 | 0.05 |

**The targets are missed on the disk.** The 32 to 33 KB of call-rate-limit came from runs of 25 s, which hold one checkpoint at most.
On tmpfs, all nine runs of this entry with under 0.1 cores of steal time met the 200 ms, and none of the three with more did.

## What stands in the way

On tmpfs, the schedulers' slack. Eight of them carry 2,500 calls/s each, twice what `plas up` plans, and their [profile is flat](shard-cost.md).
Nothing moves load away from a scheduler that is only slow, because each has a single shard.
