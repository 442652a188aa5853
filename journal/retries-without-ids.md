# Retries of calls without an ID

## Problem

A stock SDK's retry has only the body of its first request, and a retry count. It must join that request's call, or the tenant pays
twice. But another client can send the same body, also as a retry, and must get its own sample. So a retry may claim a call exactly
if no request has received its result, or ever will. 0.5.0 waited until it knew that by chance: a gateway's silence counted after 6 s,
an `Unsubscribe` could come after the retry, and a result left for any gateway whose last ping was under 0.75 s old, or 2.25 s from
another cell.

## Options

| Option | Verdict |
|---|---|
| A marked retry takes any equal open call | Two clients that retry after a 429 would take one call from each other without end |
| Redirect every equal waiter, and see which ones return | No new message, but n equal requests cause n² resends |
| Wait for the gateway's next ping | No new message, but up to 2 s per retry, and more in large fleets |
| Redirect a result if another cell's gateway was quiet for 0.75 s | Most results of a large fleet would need a second commit and a read |
| The gateway acknowledges a result, and an unacknowledged one can be claimed | A lost acknowledgement gives two clients one sample |
| Probe the gateway | Chosen. Only this option was built |

A shard probes the gateways that wait for a marked retry's equal calls. An answer follows that gateway's earlier `Unsubscribe`s, so
a request that still waits then is another client's. After 1 s without an answer, the gateway's equal calls are abandoned. The claim
is logged, and fences the first request. A committed result waits for a probe too, so one whose gateway has stopped is known to be
unreceived. Skipping the probe for a gateway that was heard in the last t ms would widen the window below by t, so none is skipped.

At first, a pause of 2.5 s also gave a stream that its client had read for 4 s to another client's retry. No SDK retries a started
stream, so one probe per gateway and tick now follows the first outputs, and its answer exempts those streams. A stream that has only
had keep-alives, or that ends during the pause, can still be claimed.

With probes alone, cuts of a zone still repeated 2 calls in 4 cuts. The gateway had returned, but the close of its client had been
lost in the cut. The SDKs state their timeouts, so a gateway now ends an unstreamed request 1 s after that.
Then 1 call of 4,802 ran twice in 8 cuts: a stream, whose client had left during the cut of its gateway.

All timeouts run on one clock, which stops while the shard has no gateway, no store or a stalled commit, and during a pause.

## Cost

Calls of one token without an ID, on one SQLite scheduler and two gateways, alternately three times on a machine with a load average of 25 to 30:

| | With probes | Without |
|---|---|---|
| Median latency, one call at a time, ms | 10.1, 12.1, 12.6 | 9.1, 11.0, 9.8 |
| Median latency at 400 calls/s, ms | 18.1, 24.9, 22.7 | 16.9, 19.1, 18.0 |
| Scheduler CPU per call, µs | 1,325, 1,246, 1,279 | 1,263, 1,250, 1,237 |
| Gateway CPU per call, µs | 862, 817, 863 | 796, 767, 746 |

A stream's output does not wait, only its final event. Calls with an ID cause no probe.

## What cannot be known

A result that has left the scheduler is either read by its client or lost on the way. The scheduler then gets the same messages if
that client retries as if it succeeded and another client retries an equal body. The first case needs the stored result and the second
a new one, so no protocol is right in both, and plas runs the call again. That leaves:

- a client that times out as the gateway writes the result, or whose close the network withholds until then;
- a gateway that fails between its answer to the probe and its write, which is one round trip and was up to 2.25 s.

A request that the network delays until about its retry is indistinguishable from another client's, as long as its close has not arrived.
With a request that came 50 ms after its retry, a server ran both in 0 of 8 tries if the close came with it, in 4 of 8 if it came 1 ms later, and in all 8 after 10 ms.

A scheduler that fails between a result's commit and its send leaves that knowledge only in the gateway. The gateway resends the request
or repeats its report of the request's end until an owner has lasted for 10 s, so the result is lost to a retry only if the gateway fails too.
A result that a retry has claimed stays in the log under the retry's own ID
until it has left, so the retry's resend finds it after a takeover.

A prototype logged each result as unsent, and removed that mark in a second commit between the probe's answer and the send. A retry then joined a
result that a failed owner had withheld from a stopped gateway, a window of up to 1 s. But an owner that fails just before the send and one that fails
just after it still leave the same log, so for a gateway that fails later the window only shrinks by one round trip. Every call without an ID
paid for it: one at a time on SQLite, the median latency was 36.5, 24.6 and 21.0 ms, against 33.3, 20.7 and 18.4 ms in simultaneous runs. It was not kept.
