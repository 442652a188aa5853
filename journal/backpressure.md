# Backpressure and large results

**Problem.** A result with `top_logprobs: 20` on 10,000 tokens is 16 MB of JSON, 3.3 MB compressed. In 0.5.0 every node handled
whatever had arrived in one iteration of its loop, and buffered whatever its peer had not read. 48 such results that ended together made
a host miss its lease, and 1,000 repeats of one took a scheduler to 3.4 GB.

## Decision

No node stops reading a connection because its own output is behind, so no two nodes can block each other. Each hop stops the
*producer* of large data instead, and leaves the data where it already is: in the server, or in the store.

| Hop | Bound | What waits |
|---|---|---|
| Any connection | Frames of about 64 KiB or one message. 4 MiB encoded and 10 ms of handlers per iteration | Messages, unencoded, so waiters of one result share it |
| Server to host | 6 responses above 256 KiB at once, decoded in slices of 5 ms. None for a shard that is behind while 128 MiB of results wait | The rest of the body, in the server, and after 2 s [in a file](bugs/unread-response-is-discarded.md). Tenants and servers [take turns](bugs/large-responses-wait-in-one-queue.md) |
| Host to scheduler | Behind 4 MiB, previews [omit log probabilities](bugs/host-previews-fill-slow-link.md) | The values, in the result |
| Scheduler to gateway | Reads of 64 KiB or more start while the connection has under 4 MiB of backlog, 8 MiB at a time | The request. Tenants, then programs, take turns |
| The same, new results | Behind 64 MiB, the gateway is told to fetch the result from the store. Behind 64 MiB of other output, previews are omitted | The result, in the store |
| Gateway to client | A result of 256 KiB or more is rendered while half of `gateway.unsent_bytes` is free, or once its tenant's previous one is read | 128 MiB of compressed results, half for one tenant. Others are dropped, and fetched again in turn |

Two kinds of message change their order. Pings and announcements pass a backlog. A large final reply is passed by later messages, never
the reverse, so it still follows its request's previews. Requests keep their order, on which dependencies, `Unsubscribe` and probes rely.
A result without an ID that waits in a gateway is [returned to its shard](bugs/waiting-result-counts-as-delivered.md), and a stalled client's
output [moves to a file](bugs/busy-client-is-reset.md).

## Options

- **Pausing the read of a connection** is the usual backpressure. A gateway has one connection per scheduler, so one slow client would stop
  every stream and announcement on it. Not built.
- **Credits from the gateway** would avoid the second transfer of a dropped result. They need a new message, and the scheduler cannot
  know which client is slow. Not built. With 1,000 repeats the scheduler uses half of the gateway's CPU time, so the gateway stays the limit.
- **Closing the longest-blocked client** at `unsent_bytes` was the only rule before. It also closed clients that were reading. It remains
  as the last resort.
- **One result every 2 s** above half of `unsent_bytes`, whatever the clients did, [failed twice](bugs/slow-clients-throttle-large-results.md).
- **Fragments of one large message** would let small ones pass within it, but need a new frame format. At full size, transits took 1.5 to 2
  times those of a plain relay, far less than the commits. Not built.
- **A fixed number of open responses per host** lets one stalled server block all others, so a response that is silent for 0.25 s gives up
  its turn. That alone failed: with a slow server, all 480 responses were partly read, in 2.6 GB. Resuming started responses first left
  1.5 GB. Above 96 MiB of partial responses, only a server without one can now start another.
- **Compressed blocks for open streams** first saved nothing: the result of `ZstdCompressor.compress` keeps the allocation of its worst case.
  It is now copied.
- **Encoding each message by itself,** to cut frames exactly, cost about 1 µs per message. Up to 128 small ones are encoded in one call again.

## Measurements

One loaded machine, SQLite, mock servers, default settings, results of 16 MB, one run each. A cell has the longest event in CPU time, and the peak memory.

| Load | Host | Scheduler | Gateway | Outcome |
|---|---|---|---|---|
| 48 results at once | 44 ms, 337 MiB | under 20 ms, 72 MiB | 56 ms, 115 MiB | No rerun (0.5.0: 31) |
| 480 results within 50 s | 50 ms, 517 MiB | 23 ms, 82 MiB | 52 ms, 121 MiB | 136 s, no rerun. Small requests: 10 ms, at most 0.22 s |
| 1,000 repeats | | under 20 ms, 84 MiB | 63 ms, 274 MiB | |
| 3,000 repeats, the gateway paused for 5 and 10 s | | 22 ms, 93 MiB | 124 ms, 351 MiB | 253 s, no rerun |
| 600 repeats and a takeover | | under 20 ms, 82 MiB | 95 ms, 278 MiB | 50 s, no error |
| 600 repeats and a store outage of 20 s | | under 20 ms, 80 MiB | 66 ms, 266 MiB | 68 s, no error |
| 600 repeats and a resize from 1 to 4 shards | | 22 ms, 151 MiB | 63 ms, 266 MiB | 57 s, no error |
| 100 results and a store outage of 20 s | 43 ms, 332 MiB | under 20 ms, 79 MiB | 69 ms, 213 MiB | 30 s, no rerun |
| 60 results and a host's crash | 49 ms, 301 MiB | 25 ms, 73 MiB | 60 ms, 99 MiB | 18 s, no error |
| 100 repeats read at 4 MB/s, a tenth never | | 20 ms, 78 MiB | 185 ms, 440 MiB | No reading client was closed |
| 96 streams at 500 tokens/s, the gateway paused | 172 ms, 931 MiB | 27 ms, 153 MiB | 93 ms, 225 MiB | No rerun |
| 48 Responses streams | 109 ms, 377 MiB | 31 ms, 85 MiB | 177 ms, 548 MiB | No rerun |

The run with 3,000 repeats also had 2,123 `outcome_unknown` after 30 s. That timeout now restarts with each large result of the shard.
When 200 or 480 results ended at the same instant, some runs had reruns. In the one with logs, the mock, which is one process, had left a test request unanswered.

## Cost

- Per round trip of one small message, both ends take about 30 µs of CPU time instead of 27. A batch of 500 takes about 1 µs more per
  message. One message of 430 KB takes 0.35 ms instead of 0.2, and eight take 2.6 instead of 3.3. A call of the target fleet takes 20 ms.
- A host handles about 4 such results a second, and a gateway 12 to 20. The gateway pauses for a quarter of each rendering's time.
- A stream's log probabilities are compressed twice on its host.

## What remains

- One result is rendered in one event, usually in 40 to 60 ms. Page faults raised single ones to 185 ms. The end of a Responses stream,
  which repeats the values four times, takes up to 180 ms (1,400 before its events shared them).
- A host parses each event of a stream whole, and keeps a fifth of each open stream's log probabilities, because a new owner can ask for them.
- A gateway's crash during the transfer of a response [runs a call without an ID again](bugs/waiting-result-counts-as-delivered.md).
