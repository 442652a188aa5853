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
