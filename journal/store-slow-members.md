# Slow members, and a simulation of the election

## A primary with a slow disk

With the primary's disk capped at 4 MiB/s and 60 IOPS, no call completed, and nothing failed over: the primary still
answered status queries, and a trickle of WAL counted as a sign of life.

| Signal | Verdict |
|---|---|
| Commit latency at the schedulers | Not built: it rises in a general overload too |
| The primary stops itself, as with a full disk | Not built: its processes are blocked in the kernel, and cannot end quickly |
| Each member times its own flushes, and the standbys compare | Chosen |

Both standbys must find the primary slow for 3 s. They are idle then, and a capped disk passes a small write at once, so
they write 4 MiB per probe instead of 4 KiB. The ordinary election follows, whose safety does not depend on why it started.

On seven machines at 1,200 calls/s, with that cap, and the longest call of eight small clients:

| Capped disks | Version | Result |
|---|---|---|
| The primary's | First | Failover; 6.9 s |
| The primary's | Standbys pause for four times a slow probe's duration | Failover; 5.1 s |
| The primary's, 35 s after a general cap | The same | **15 s** once, and no failover within 18 s once. A probe had taken 25 s, so the standbys still counted as slow |
| The primary's, 25 s after a general cap | The pause is at most 1 s (kept) | Failover; 5.1 s |
| All three, for 60 s | The last two, three runs in all | No failover. In the one run whose calls were examined, they took up to 50 s |

The former primary needed 2 to 3 minutes to rejoin once its cap was lifted, mostly in `pg_rewind`. `plas chaos` has a
much lighter load, under which the same cap only stalled calls for 1 to 2 s, so its cap is lower.

## Slow restarts

The supervisor restarted Patroni after 5 s without a database, which a start on a busy core never achieved. It now counts
only checks in which every process sleeps, and doubles the limit after each restart, as it does for etcd's quorum. With
three members and eight busy loops on one core, the store had a primary after 101 s, and no Patroni was restarted.

## The simulation

`tests/store/election_simulation` runs the production `Failover`, `PeerStatuses` and `StallDetector` in virtual time, on
models of PostgreSQL, Patroni and etcd. A model checker would have been exhaustive, but would have checked a copy of the
rules, without the stale statuses and the timers. Faults are crashes, old and empty disks, slow disks, a paused Patroni and
cuts of single channels, most often just after a step of the protocol. etcd's membership changes are not modelled.

| Finding | Found by | Fix |
|---|---|---|
| **Deadlock.** After three interrupted promotions every member is unconfirmed, so none can confirm the primary, and none copies from it | 6 of about 1,000 random seeds | The lower-ranked standby copies the data |
| **Lost commit.** A candidate acknowledges commits of the running old primary after it has recorded its position. If it crashes unconfirmed and the old primary loses its disk, it ranks below a member that lacks them | Writing the model; a directed scenario then failed in 2 of 5 seeds, and no random seed did | The rank is the fork in the timeline's history file |
| Both standbys took the leader key within 0.1 s, and the loser blocked the next election | 5 of 60 slow-disk runs took 10 s | A member waits 0.5 s before it takes the key from a standby, and an outranked candidate yields: 4.4 s in the median, and 7.5 s at most |
| The slow former primary won its own election | The same runs | Members with fast disks are preferred, and any quorum admits a candidate |

Without the wait before taking the key, the other remedies left five runs near 10 s. The final code passed seeds 10,000 to
12,499 and 20,000 to 22,499.

To measure the simulation's power, single rules were removed:

| Removed rule | First failing seed |
|---|---|
| A restarted member does not count | 22 |
| A standby acknowledges only on the primary's timeline | 174 |
| A voter must follow the candidate | 208 |
| The lower-ranked standby copies | 395 |
| An unconfirmed timeline does not raise the rank | None of 1,500; only `test_election.py` covers it |

A member that is being rewound counts as an empty disk. If the new primary loses its disk then, before the third member has
caught up, commits are lost. Delaying the rewind until the promotion is confirmed would close that window, but deadlocks
when both other members have diverged. It stays an assumption in docs/promises.md.

## A run with every fault

`plas chaos --store postgres --seed 211` injected all 50 faults into 218,684 calls, and broke none of P1 to P5. It failed
nevertheless, with 4,952 reruns: engines had begun to return calls that waited too long, which the checker did not know yet.
Above 100 programs per engine, takeovers also stalled the probes for up to 34 s. The policy then forgot its service scale at
a takeover, and queued short calls behind long ones. Both were changed before the run with seed 213 in docs/promises.md.
