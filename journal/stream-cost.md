# The remaining CPU time of a streamed call

After [the output path](stream-reads.md) and [the prompt path](prompt-path.md), a call took about 0.7 of sglang-router's CPU time. The target is 0.5, and
0.65 at the least. The changes below save 6 to 8% on a shared Xeon, and about 3% in the quietest pair of runs on an EPYC. **Both limits are still missed**
([the runs](../docs/performance.md#streams-on-real-servers)). A model took all figures.

## Where the time goes

Milliseconds per chat call before the changes, at 300 calls/s on the shared Xeon. A call has 70 polls. The last two columns are estimates from one sampled profile.

| Role | User | System | For polls | For the call itself |
|---|---|---|---|---|
| Engine host | 2.26 | 0.48 | 1.5 | 1.2 |
| Gateway | 1.27 | 0.54 | 1.1 | 0.7 |
| Scheduler | 1.21 | 0.08 | 0.3 | 1.0 |
| Store | 0.20 | 0.08 | 0 | 0.3 |

- **The floor of the polls is the kernel's:** 4 µs per `recv` and 7 µs per write, so 0.8 ms of the 2.9. On the EPYC, the gateway's system time alone is 0.9 to 1.0 ms.
- **A host's read** took 12 µs in a loop over 1,120 sockets with cold caches: `recv` 4.1, the pattern 2.3, the two comparisons 1.1, the text 1.0, and the rest for counts, the preview and times.
- **Fixed costs are small.** Heartbeats, probes and load reports are about 3% of a host. A host had one page fault per second, a gateway 13 and a scheduler 560 (0.3% of its time).
- **A new connection** to the server costs about 0.15 ms to open and close.
- **The work per call is flat.** Apart from system calls, no function that runs per call has more than 5% of its role.

## What each change gained

| Change | Gain by itself |
|---|---|
| `malloc` with huge pages, a larger thread cache and no fast bins, in all three roles | Scheduler 12%, gateway 4%, and 3% in the host, which had huge pages already. This was one pair of runs, with a thread cache of 4,096 entries |
| Slots in `Attempt` and `Connection`, untracked structs, and one pass over the times of a server's streams | 14.8 to 13.4 µs per read with Python's allocator, and 14.7 to 14.0 with `malloc`. `Attempt` has 31 attributes, one more than CPython's shared keys hold |
| Previews go straight to a plain transport whose buffer is empty | About 2 µs per preview, as timed earlier. Any other transport takes the old path, which counts unsent bytes |
| A report that changes only a server's tiers keeps the costs of all engines | Not timed singly. Those costs had 5% of the scheduler's profile at 40 servers, and grow with their number. Most changed specs were of tiers |

Together, in three simultaneous pairs at 200 calls/s, a call fell from 6.32, 6.67 and 6.37 ms to 5.94, 6.19 and 5.84. The scheduler saved 10 to 14%, the gateway 8 to 10% and the host 4 to 6%.
Memory per stream rose by 11 to 17% in the gateway, and by 1 to 13% in the others. On the EPYC, three alternating runs gave 7.45 to 8.54 ms before and 7.21 to 7.70 after,
with ratios of 0.71 to 0.78 and 0.71 to 0.77. That gain is within the noise.

## What failed, or costs too much latency

| Attempt | Result |
|---|---|
| Commits every 20 ms in place of 12 | 6.87 to 7.76 ms beside 7.45 to 8.54 for the old code, of which the changes above explain part. The store saves 30%. The median first token is 37 to 50 ms, against a limit of 35 |
| A period of 118 ms in place of 110 | Less gain than that, and a p99 gap of 129 to 138 ms, against a limit of 130 |
| The new `malloc` settings with Python's own allocator | No gain |
| A thread cache of 4,096 entries | The gateway's memory per stream rose by 45%, so it has 1,024 |
| All of a server's `recv` calls before any parsing | 15.4 against 14.8 µs |
| `os.read` in place of `recv` | No gain |
| One nested pattern for up to eight events, in place of `split` | 0.6 to 1 µs per read, or 1% of a call. It needs a second path for faster servers |

## What remains

No single item has the missing 10%. Larger batches have it, but each adds to the first token, which has about 5 ms to spare at 300 calls/s and none at 600.
One host at 350 calls/s reached 0.58, with a p99 of 300 ms. These options were not built:

- Previews from the host to the gateway, without the scheduler, would save up to 0.3 ms.
- A host could handle closes and first tokens only at its ticks, for whose frame their reports wait anyway. That would save at most 0.2 ms, and blur the times that calibrate a server.
- Messages and Responses cost the gateway 0.4 to 0.5 ms more than chat.

A ratio of 0.5 would need compiled code for the polls as well. At 600 calls/s, five of nine runs had a first token above 100 ms at the p99, and three of them a gap above 130 ms.
The cause was [later found](stream-time.md#the-first-token) to be the host's garbage collector.
