# What a failure costs a stream

**Problem.** A client that streamed from real servers fared worse than behind plain nginx. A retry repeats the whole request, and
samples another output. plas nevertheless treated a stream like any call: it retried early, and the gateway found the contradiction
only at the retry's first tokens. A pause of 20 s thus broke every stream on that server, and a crash cost a second run that nobody read.

**Decision.** One fact decides: whether a stream has delivered output of this attempt. Such an attempt cannot move, so waiting for it is cheap
and retrying it is useless.

| Question | Chosen | Rejected |
|---|---|---|
| Who ends the stream? | The shard, which notes on each stream the attempt of its last preview. It cancels a call without an ID in the same commit | The gateway: the retry would have been dispatched before its answer |
| Which streams are retried in place? | Those with `temperature: 0`, `top_k: 1` or a `seed` | All: a retry can wait for a slot for a minute before it diverges. None: greedy streams survived before |
| A silent host | Its engines leave after 4 s, and its link stays with only those attempts. A new generation makes it return with a snapshot | A timeout of 30 s for the whole host, which would hold every other call too |
| A silent server | The stall deadline ends all other attempts, and the server is suspected until a token arrives | A longer stall deadline, for the same reason |
| A store outage | The adapter also previews the last tokens | Nothing else was needed: previews already bypassed commits |

**Cost.** A server whose own default is greedy now ends a stream that a retry would have continued. A stream on a lost machine gets its error after 30 s.
Each streamed call has one more preview.

## With the scheduler

A zone takes a host together with the owner of some of its attempts. The new owner did not know which streams had output, so it retried them
after 4 s, and the gateway found the contradiction at the retry's first token: a wasted run for each, a broken stream in a partition of 20 s,
and an error that waited for a free slot. The gateway's resend now says that the stream has output, and the usual rule applies.

- The 30 s first counted from the takeover, which ended those streams after 37 s. A host that the owner has never heard now starts at 7 s.
- A new owner cannot see that a host has exited. If it took over early, its predecessor had crashed or drained, and it does not wait.

**With the gateway.** A partition of 20 s still broke 8 streams. The servers' logs showed a second run of each, 4 s after the owner had lost the
host, or as soon as the gateway could supply the prompt again. Their gateway was in the zone too, so the owner had no request that knew of their output.
An attempt's record now says that it serves a stream, and such an attempt also waits while no request watches its call. Nobody is delayed by
that: any request without output, or a dependent call, ends the wait. Three such partitions then broke no stream, and wasted 2, 2 and 0 runs instead of 17.
Neither did 90 random partitions of 5 to 20 s on virtual time.

## The proxy

nginx has only a read timeout, which cannot tell a paused gateway from an unstreamed call that waits. Three properties of HAProxy shaped its file:

- A server has one health state, but avoidance takes 2 s and closing 30 s. Each gateway therefore has a fast check in the balancer, and a slow one in a TCP relay.
- A refused connection fails any check, which would close the streams of a gateway that is stopping. The slow check goes through another relay, whose 503 counts as alive.
- It resends only a request that fits in one buffer, by default 16 KiB. The file sets 1 MiB.

## Measurements

Three zones, each with a PostgreSQL member, a scheduler, a gateway, a host and two mock servers of 40 slots, at 70% load, on a busy 32-core VM.
Each event ran once, for 20 s. Cells are the longest stall in s, client errors and wasted runs. The figures of 0.4.0 are from an earlier run behind nginx;
the new ones are behind HAProxy. No client accepted a wrong text.

| Event | 0.4.0 | Now | |
|---|---|---|---|
| Server killed | 23 / 35 / 68 | 7.1 / 32 / 26 | All errors came after 0.1 s |
| Host killed | 25 to 32 / 50 to 70 / 101 to 143 | 14.6 / 36 / 36 | After 1.3 s |
| Host paused; cut off | The same | 20.3 / 0 / 1; 27.0 / 0 / 1 | |
| Server paused; cut off | 23 / 30 to 36 / 61 to 73 | 20.4 / 0 / 0; 26.8 / 0 / 2 | |
| Gateway paused; cut off | 20 to 27 / 0 / 0 | 20.4 / 0 / 0; 26.9 / 0 / 0 | The last new call reached it after 1.2 s; 0.5 s |
| Store paused for 60 s | 112 / 0 / 3 | 129 / 0 / 2 | All 162 open streams had their last token before the store returned |

A cut of 20 s stalls for 27 s, which fits TCP's doubling retransmission timeout, so a cut of over about 25 s can break streams.
The store's row is no better, and its backlog had not drained 120 s later: programs keep arriving during the outage, and the servers have only 30% to spare.
In a second run at 40% load, a gateway was cut off for 40 s. Its last new call came after 1.7 s, and its 28 streams ended after 30.4 to 30.6 s.

**One connection attempt was too few.** A later run lost 60 streams in a cut of 20 s: the liveness check's next SYN was due after 35 s, so
HAProxy closed a gateway that had been back for 10 s. With attempts of 2 s, the same cut broke none. docs/failures.md has the current figures.

**A zone,** one run each, before and after the resend stated its output. Wasted runs beyond the broken streams fell from 9 to 3 if killed and from 16 to 5 if silent,
and stayed at 17 and 18 in a partition, whose hosts keep running. The longest stalls were 10.0, 30.6 and 31.4 s before, and 10.5, 32.4 and 33.1 s after.
Two cells gave 20.9, 33.7 and 31.2 s before. In a partition of 20 s, 8 streams still broke, for the reason above. With three shards on four servers,
calls waited up to 32 s beside 35 free slots, because a shard [borrowed only nearly idle engines](fleet-servers.md#when-to-lend).

**The store's outage is bound by capacity.** 60 s at 168 busy slots leave 10,080 slot-seconds, and 228 of 240 slots are unreserved, so the drain takes 168 s.
On a quieter machine the servers ran 230 calls throughout, first calls waited at most 1.7 s from 10 s after the return, and the longest wait was 83 s.
No call reached the promotion threshold of 450 s. Only an order that slows short programs would shorten the longest wait, so nothing was changed.

## The rerun at 9da663a8

docs/failures.md has its figures; the two outages of a cell ran at d1c80899. The machine was overloaded throughout, and the hosts logged lags of up to 5 s. After five of the events, the
backlog had not drained in 240 s, with about 140 of 228 slots in use. Side by side under such load, c4edbb39 and 9da663a8 both filled only 90 to 200 slots, with 264 and 276 open calls,
so we attribute that to the machine. A quiet machine has not confirmed it. The rolling restart was not repeated. One target was missed: a killed server's streams ended after 4.2 to 6.3 s, instead of 5.
After a gateway's kill and its pause, some calls that began 15 to 20 s into the fault also stalled for over 15 s. They were not traced, and can belong to the next event.

On a quieter machine, 71e4ab36 had these longest stalls, in s:

| Killed, paused, cut off | |
|---|---|
| Store primary | 3.4, 3.2, 3.4 |
| Scheduler | 9.3, 10.3, 5.6 |
| Server | 1.3, 20, 28 |
| Engine host | 20, 23, 28 |
| Gateway | 2.5, 27, 27 |
| The store, paused for 60 s; a cell's store and schedulers, killed for 120 s | 107; 104 |

## A timeout of 24 s

After a zone's loss, [4,000 servers](target-fleet-rerun.md#the-loss-of-a-zone) stalled calls for up to 42 s: 30 s of waiting, and then the resends.
We had held that a partition of 20 s needs the 30 s, because TCP resumes only after 27 s. That is true only of an old connection, such as a server's response.
A host opens a new one within about 1 s of the partition's end, and so does the proxy's liveness check. Both timeouts are now 24 s, and a server's stays at 30 s.

The margin of 3 s needed three corrections:

| Was | Now |
|---|---|
| A host's silence omitted store outages, and a new owner assumed 7 s for the time before it. Streams ended after 28 and 32 s | It counts from the host's last ping to this scheduler. A host's `Ping.node_id` is its incarnation, which also covers borrowed hosts. One of 0.5.0 counts from the takeover |
| A liveness check that the partition interrupted waited for TCP's retransmission, after 25 s | It is repeated after 18 s. A shorter time would close the streams of an overloaded gateway |
| The last keepalive probe came 25 s after the last packet, which for a waiting stream can precede the partition by 10 s | 26 s after it, and it precedes the partition by at most 5 s |

333 servers with three shards in three network namespaces, at load 0.33, one run each:

| | Streams end after, s | Outage of a stall, p50 / p99 / longest, s |
|---|---|---|
| 30 s | 24 to 33 | 31.2 / 33.1 / 36.5 |
| 24 s | 23 to 26 | 24.9 / 25.9 / 26.7 |
| 24 s, and the partition ends after 20 s | None of them | 21.8 / 33.0 / 33.3 |

The 36.5 s are an error of the measure: the ledger shows that call waiting inside a full server for 34 s.
The resends took about 1 s here, so we did not spread them over time, which could only delay the last one.

**Cost.** A host or gateway that is silent for 24 to 30 s now loses its streams. An idle connection of the proxy gets a probe every 5 s instead of 10.

## The engines of a returning shard

Three of four such runs, and one cell of 1,333 servers, also had a few calls that were sent just after the loss and then waited for 35 to 58 s. The ledgers put them inside surviving servers,
which the orphaned shard had just lost to other shards. It returned with 7 s of backlog, and both sides filled those servers before they saw each other's calls.

| How the engines left | Fix |
|---|---|
| A host gave them away after 7.5 s without a lease, but a takeover behind a store's failover takes 7 to 10 s | Within its own cell, the host waits for 5 s more |
| The balancer lent them, because the new owner's average demand started at 0 and omitted its held calls | The average starts at the first measurement, which counts those calls |

The next run had a takeover after 7.9 s, no attachment, and no stall over 27.3 s, even with the attempts that full servers returned. The three runs with attachments had 36 to 42 s by that measure.
The runner now counts a call's time as a wait for a server once a surviving gateway has its request.

**Cost.** A host that cannot reach one shard of its cell leaves that shard's engines idle for 12.5 s instead of 7.5.
