# Checking the promises from outside

## Problem

The fault simulation runs the cores, but not sockets, processes, PostgreSQL, the gateway or the SDK.
The promises needed a check that sees only what a user sees, at millions of calls. The runs below are
those of release 0.1.0 and earlier. [The independent review](independent-review.md) has later ones.

## The checker

- **Digests, not text.** A history line holds a 64-bit digest of the output. Simulated text is random
  per attempt, so a second execution changes it. An interrupted stream cannot be compared by digest,
  but it promises nothing.
- **P3 needs no clock for final calls.** A total requested after a result must cover all of that
  call's ledger lines. Only open calls are compared by time, less `--max-clock-skew-s`.
- **P5 has two witnesses**, polls and ledger lines, and counts only waits that they prove. The
  server's own `max_wait_s` is not evidence.
- **A rerun must name its cause.** "Some fault was active" would excuse nearly every rerun in a chaos
  run, so an outage lists the engines that it may cost, and scheduler, gateway and store faults list none.
  Since engines return a call for promotion, a wait of the threshold is a cause too.
- **Coverage is printed**, since a check without evidence passes. P5 is weakest under chaos: outages
  cover most of a run and are subtracted. The engine-loss runs, with one outage of 3 s, test it in full.

Each check is tested on a history that is broken in one way. One live test restores an old SQLite
file under a cluster, and the re-read reports P1 and P3.

## Partitions on one machine

All nodes of `plas up` share the loopback address, so a rule needs another way to name a node.

| Option | Outcome |
|---|---|
| The node's ports, polled | Rejected on paper: a reconnect works until the next poll, which renews a lease |
| A namespace and address per node | Rejected on paper: a second supervisor and topology beside `plas up` |
| `tc` filters with a drop action | The kernel had no such action |
| A group ID per process, and an nftables set that learns its connections | Chosen: one option in `plas up` |

Packets are dropped on input, so the sender sees silence and not an error.

## Measuring stalls

A call's latency mixes the stall with queueing, so small probe programs measure it. Mistakes:

- The first run showed 0.3 s for a killed engine host, below its 1.5 s timeout. Placement had put no
  probe on it. The fault now hits the host with the most probes, and the report adds the retry
  delay of all lost calls from the ledgers.
- The health check took two streaming WAL senders for two replicas. One can be a base backup, so a
  primary was killed while a member was still cloning, and the store rightly waited 41 s for it.
  The check now requires a streaming WAL receiver on each replica.
- The figure is the longest stall anywhere in the outage, which includes queueing after the failover.
  Counting only the stall that starts at the fault would have met the engine targets and hidden that queueing.

## What the runs found

1. **54 `rerun` violations after a paused engine host resumed.** Its simulated engines catch up to
   the end of their lease, and the ledger dated that work by the time of writing, after the retries
   had started. The ledger now dates it by the end of the lease. The check did not change.
2. **A returning member took the healthy primary down**: the primary's etcd exited while the member
   joined, a second outage of 7 s. The fix withdraws a join request once it is served.
3. **The replicated store stayed down with all three members up**, on separate machines. Primary A
   lost power, returned, and began `pg_rewind` from B; B lost power 38 s after A. The rewind hung on a
   half-open socket with a two-hour keepalive. Ending it did not help: half rewound, A could neither
   start nor vote, and the restarted B needed its vote. Emptying A's disk by hand ended the outage
   after 7.5 minutes, with every acknowledged result intact. An interrupted rewind now counts as an
   empty disk. Single faults, 296 of them, had never shown it. The new fault `primary-kill-twice`
   reproduces it on the old code (no recovery in 180 s), stalls 8 to 9 s on the new, and runs in the tests.
   The run's "no violations" counts those 7.5 minutes as an outage; without that it fails P5.
4. **Short programs queue after an engine host is lost at the peak.** With a quarter of the fleet
   gone, the probes' failover took 1.5 to 1.8 s in all three runs. From about 2.5 s on, other probe calls
   waited up to 5.4 s, which is 43 s of model time. At 88f960d, with 118 to 139 programs per engine,
   they waited up to 15.5 s for a first token: the promotion threshold. This is open.

## Runs

One 6-core VM per cluster, whose three store members share its disk, unless stated.

| Commit and policy | Clusters | Calls | Faults | Violations |
|---|---|---|---|---|
| 6ed5d70, first policy; `--time-scale 6 --fault-count 37` | 8 | 1,355,502 | 296 | 0 |
| 6ed5d70, first policy; 12 VMs of 1 to 4 cores, 32 engines, time scale 4 | 1 | 229,969 | 26 | 0, and finding 3 |
| 6b18ebc, with pacing and admission; the stall table of docs/promises.md | 5 | 770,327 | 75 | 0 |
| eabe6ba; `--time-scale 6`, on the shared 32-core VM at a load average near 100 | 3 | 571,616 | 56 | 0 |
| 88f960d, final policy; `--time-scale 8 --gap-s 1`, no long store faults, same VM | 2 | 347,648 | 72 | 0 |
| 6b18ebc; a tenth of the engines lost | 3 | 1,285,341 | 3 | 0 |
| 6b18ebc; controls, in which all 74,806 totals were exact | 3 | 1,285,341 | 0 | 0 |

The first policy had no admission to speak of, and long outages drove it to 190 live programs per
engine, twice the normal peak. Its stalls therefore include up to 20 s of queueing. No shard changed its
owner in any fault of a gateway, an engine host or the store, even then, nor on the oversubscribed VM.

Stalls of that run for the store's faults, in seconds:

| Fault | Least | Most | Note |
|---|---|---|---|
| Primary restarted, killed, paused or cut off | 2.8 | 10.1 | Mostly about 3; the 5 s goal holds outside that overload |
| Primary's disk emptied | 2.9 | 6.4 | |
| Primary's disk full for 10 s | 3.0 | 12.8 | Can last as long as the fault |
| Primary restored from an old disk | 14.8 | 24.9 | In the case examined, the pause for the copy had moved the primary, so two members restarted at once |
| Replica restored from an old disk, primary frozen for 30 s | 38 | 44 | Intended: no election with a stale voter |
| `kill -9` of everything | 13 | 33 | |

On separate machines a lost primary cost 3.4 to 4.4 s, a power loss of all three members 19 s, and
clock jumps of an hour in either direction nothing measurable. Destroying a member while another was
still rewinding stopped writes for 41 s. A crashed primary needs about 20 s to rejoin, because
`pg_rewind` copies the WAL (1.3 GB in one case); until then the store has no spare member.

The engine-loss workload ends with the peak's ramp, so those runs show only that the backlog drains.
One run went on through the trough (54e5ba7, 1 of 10 engines lost, time scale 10, the oversubscribed
VM, no control). It had no violation in 249,302 calls and a longest wait of 145 s, but refusals did not stop:

| Arrivals from, s | 4,320 (the loss) | 4,560 | 4,800 | 5,040 | 5,280 | 5,520 | 5,760 | 6,000 |
|---|---|---|---|---|---|---|---|---|
| Refused at least once | 3% | 67% | 100% | 60% | 17% | 15% | 21% | 17% |
| Median slowdown | 3.8 | 6.6 | 9.3 | 3.9 | 2.9 | 2.8 | 2.7 | 2.5 |

A likely cause, not verified, is the backlog of refused programs, which retry and keep admission at its limit.

## Stalls before and after tiny prompts skipped the shard's queue

| Longest stall, wall seconds | 6b18ebc | 6a54e6a |
|---|---|---|
| Gateway killed; paused or cut off | 0.6; 1.4 | 0.8; 1.06 |
| Scheduler killed; paused or cut off | 1.2; 3.9 | 3.4; 4.8 |
| Engine host killed; paused or cut off | 5.4; 6.4 | 2.3; 4.6 |
| Store replica; primary's machine | 0.4; 3.1 | 0.4; 3.5 |

At 88f960d the probes waited up to 15.5 s after an engine host's loss, behind queued young programs. The
SDK's failover time also went from 0.7 to 0.5 s in between. The 3.4 s was one `scheduler-restart`, on a
machine that ran nine clusters at once; its cause was not examined.

## Losing a tenth of the engines, with an earlier policy

Two of 20 engines are lost for good in the middle of the peak, at 16 times real speed, with seeds 1,
2 and 3: `python journal/experiments/engine_loss.py DIR --seed 1`, and `--control` for no loss.

| | No loss | A tenth lost |
|---|---|---|
| Short programs' p99 slowdown | 5.2, 3.2, 3.7 | 40, 15, 31 |
| Short programs' median slowdown | 2.3, 2.1, 2.2 | 2.3, 2.2, 2.4 |
| Programs refused at least once | 0.5%, 0%, 0% | 4.7%, 1.6%, 3.0% |
| Mean completion time, s | 223, 197, 194 | 258, 241, 260 |
| Longest wait of a runnable call, s (bound: 240) | 142, 139, 139 | 143, 145, 143 |
| Unfinished programs; violations | 0; 0 | 0; 0 |

The rest of the fleet runs at load 0.61, where admission starts to refuse. More than 1% of programs
are then refused, and their wait counts in the slowdown. Refusals outlast the peak: in a run with 10
engines (`--engines 10 --time-scale 10 --periods 2.6 --seed 2`, on the oversubscribed VM), the p99
was 100, and 17% of new programs were still refused at the end of the following trough.

## Partial partitions

An owner gave up its shards only if it heard nobody. With one gateway and no engine host, or the
reverse, its calls waited until the partition ended.

| Option | Verdict |
|---|---|
| An owner drains when it hears no host, or no gateway | Rejected on paper: if the only host fails, whichever scheduler notices first hands everything to the other |
| Cut-off nodes ask another scheduler to take over | Rejected on paper: the even spread would move the shards back |
| Heartbeats carry the counts of gateways and hosts, and the shared plan compares them | Chosen |

A scheduler is excluded at half of the best product of the counts, and not at any deficit, so that
one badly connected host of many cannot pull all shards onto one scheduler. The 2 s debounce applies in
both directions. With the 1 s that a peer may be silent, the move comes before the 4 s after which an owner
retries a silent host's calls.

## The 3.4 s after a scheduler's restart

Twelve plain restarts stalled 1.25 s at most. Nearly all had one takeover, not two, so the new process
listens before a peer's first probe. If it is then slow to reach the store, the probe connects, and peers
wait for the 3 s lease. The new fault `restart-without-store` forces this. A scheduler now listens only after
it has opened the store. The original run's logs were not examined, so this is its likely cause, not a proven one.

`plas chaos --store postgres --time-scale 4 --warmup-s 10 --gap-s 1 --seed 1`, on 3 cores, with no
violation and no rerun:

| Fault | Count | Median stall, s | Longest |
|---|---|---|---|
| `scheduler-restart-without-store`, before | 3 | 1.04 | 3.81 |
| The same, after | 5 | 1.04 | 1.15 |
| `scheduler-partition-gateways` | 5 | 3.39 | 3.53 |
| `scheduler-partition-engines` | 5 | 3.67 | 3.79 |

## Gateway stalls above 1 s

At light load, twelve pauses stalled 0.75 s at most. Around the peak (`--time-scale 8 --warmup-s 200`,
everything on 3 cores, 202,818 calls), ten pauses and partitions had a median of 0.9 s. The probes' own
intervals show three parts. Most probes on the lost gateway resume 0.55 to 0.95 s after the fault, of which the
SDK's detection is 0.4 to 0.6 s. The ordinary gap between tokens, up to 0.88 s in that run, adds to this. The
longest stall, 1.46 s, began 2.7 s after its fault, along with stalls of most other probes, so it was no failover.

A shorter detection would give 0.1 to 0.2 s. It was not tried: a false failover resends every open request,
just when a gateway is overloaded.

## Stalls at 6b4e3cdf

These runs shared a busy 32-core VM, and had no violation. Without a fault, the stall was up to 1.3 s.

```sh
plas chaos --store postgres --seed 951 --time-scale 8 --warmup-s 120 --gap-s 1 --faults 'gateway-*,scheduler-*,engine-*'
plas chaos --seed 952 --time-scale 8 --warmup-s 240 --fault-count 6 --faults primary-pause,scheduler-restart,scheduler-partition
plas chaos --store postgres --seed 953 --gap-s 1 --faults 'primary-*,replica-*,store-slow-disk,cluster-restart'
```

| Fault | Count | Longest stall, wall s | Target |
|---|---|---|---|
| Gateway killed, paused, cut off or slow | 7 | **1.5** if slow; otherwise 0.7 | 1 |
| Scheduler killed | 5 | 1.3 | 3 |
| Scheduler paused, cut off or slow | 10 | 5.4 | 6 |
| Engine host killed | 2 | 1.7 | 3 |
| Engine host paused, cut off or slow | 5 | 4.2 | 6 |
| Standby lost, paused or cut off, or with a full, empty or slow disk | 10 | 0.5 | 1 |
| Primary lost, paused or cut off, or with a full, empty or old disk | 10 | 3.3 | 5 |
| Primary with a slow disk | 1 | 2.4 | 10 |

Two primaries killed in succession took 7.4 s, a restart of every process 15 s, `store-slow-disk` 18 s and
`replica-old-disk` 37 s. A paused SQLite store stalls every program until it resumes.
At 1,200 calls/s, a former primary needs up to 3 minutes to rejoin.
