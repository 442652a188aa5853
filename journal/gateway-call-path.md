# The gateway's call path

## An own HTTP server

A call waits for seconds, and 40,000 wait at once. The design's measurements put httptools on uvloop
at 25 µs per 4 KB request against 59 to 104 µs for frameworks, of which aiohttp and Starlette also
keep the body while the response waits. The server is therefore a protocol on httptools, with callbacks
instead of a task per request. Measured as growth of the resident set: 1.9 KB per waiting request on
a multiplexed connection (40,000 requests, 19 descriptors in the process), and 4.6 KB per waiting
HTTP request (10,000 connections that had each sent 240 KB).

httptools skips the body of any request that asks for an upgrade, and some clients ask for `h2c` on
ordinary POSTs. Such a request is parsed a second time without its `Connection` header.

## Knowing that a call is admitted

The gateway must tell "admitted and waiting" from "unknown": the first can wait without limit and
needs no body, and the second must end in 503.

| Option | Cost |
|---|---|
| One reply, when the call is final | The body is kept for the whole call, and a silent owner looks like a long call |
| Submit without waiting, then watch the call | A second request and a second fenced commit for every call |
| Probe after a second | The same, for nearly every call at real speed |
| One request with two replies (chosen) | One more small message in a frame that the commit sends anyway |

I chose by counting messages and did not build the others. After the first reply, a resend is a
`GetCall`. Each send has a new request ID, so a late reply of a former owner is dropped. When `wait_s`
ends, the gateway asks the owner again instead of reporting what it last heard, because that could
show a final call as running.

## Streams

The owner replays a stream from offset 0 after every resend, and the gateway compares the overlap
with what it has sent. Offsets alone would splice two different attempts together without notice.
The final result is compared in the same way, and a mismatch ends the stream in an error.

## Found by review and tests

- Limits on waiting requests and buffered bodies were per process, so a failed cell could fill them
  and make the gateway refuse healthy cells. A cell's usage now counts twice.
- An image part was hashed as 4 KB of filler, so an 8 MB body of `{}` parts would have needed 11 GB.
  Its tokens are now added as a number. The slowest 8 MB body that I could construct, millions of
  empty arrays, is answered in 0.9 s on the loaded machine; a plain 1 MB prompt takes 0.1 s. Gateways hold no
  lease, so such a stall delays requests but causes no failover.
- The SDK put all queued requests in one frame, so a large burst would have exceeded the gateway's
  limit at every reconnection. Frames now split at 1 MB or 4,096 requests.
- Schemathesis found that chat completions accepted tool definitions without a function.

## CPU per small call

At 2k-token prompts, gateway and scheduler took 0.65 of sglang-router's CPU time; the goal is 0.5. A call
runs about 2,500 bytecodes in the gateway and 4,000 in the scheduler. The profiles are flat: apart from
compression and the kernel, each 15% of the gateway, no line exceeds 7%. Live, the same code takes about twice
as long as in a warm loop ([wakeup-pacing.md](wakeup-pacing.md)).

Figures are µs per chat call of `plas peers cpu --load 2000@2500`, from a total of about 540, in two to five
alternating runs. Runs vary by about 10.

| Change | Gain | Adopted |
|---|---|---|
| Store text under 8 KiB uncompressed ([gateway-prompts.md](gateway-prompts.md)) | 45 | Yes |
| Pause the idle event loop for 4 ms | 50 | As an option |
| Send a stream's start with its first text | One write of 3.5, about 20 by the profile | Yes |
| Space commits by 24 messages per shard instead of per scheduler, here 10 instead of 3.4 ms | 15, and 28 in the store | Yes |
| Keep the last completed call decoded; serve live programs without a list; build a result in one step | 10 | Yes; 3 to 4% of `plas simulate` too |
| Shared timers, a table of static routes, no Python callback per header | 8% of a warm gateway; live, within noise | Yes |
| `Admitted` with three fields in place of a whole `Call`; decoding frames in place | About 10 | Yes; the gateway's dispatch is simpler |
| Measure the engines' load every 5 s instead of 0.4 s | About 10 | For idle shards |
| Keep the scheduler's free heap | None; 5% of the scheduler at 250k tokens, where page faults fell from 13 to 0.7 per call | Yes |
| An `EngineStatus` every 10 s instead of 1 s | 8 | No: placement reads it |
| Run reads, handlers, compression and writes as separate phases of a loop iteration | None | No |
| Encode replies before their commit, while they are in cache | None | No |
| Huge pages through `PYTHONMALLOC=malloc`, with or without a larger tcache | -15 | No |
| Encode frames into one reused `bytearray` | None: page faults rose from 0.4 to 1.5 per call | No |
| Six more inlinings and fast paths | About 1% | No |
| Debian's optimized CPython in place of a plain build (one run) | 25 | The operator's choice |

**Wrong guess.** I expected fewer Python calls to close the gap. A process that does less per message sleeps more
often, and each wakeup starts cold, so most of such a gain disappears. A faster store has the same effect, because
commits become smaller. In plain `plas bench` on 8 cores, three alternating runs:

| Version | Gateway | Scheduler | Store | Added latency p50, ms |
|---|---|---|---|---|
| `first-version` | 284 to 288 | 234 to 238 | 198 to 204 | 289 to 308 |
| Before these changes and the store's log | 284 to 291 | 252 to 261 | 208 to 212 | 270 to 304 |
| After | 276 to 279 | 299 to 308 | 143 to 151 | 36 to 48 |

The older versions saturated their store, which batched the scheduler's work at the price of that latency.

**Long prompts cost the scheduler little in themselves.** Its CPU per call rises with their size mainly because those
runs have lower rates. At 2k tokens, rates of 1,126 and 2,246 calls/s fit 107 µs per call plus 0.24 of a core for commits,
heartbeats and the reports of 400 engines.

## Release 0.3.0

**The goal of 0.5 is missed by more than before.** These are µs per call in gateway plus scheduler, from three alternating
runs of `plas peers cpu --load 2000@2500 --duration-s 10` on 7 cores of an otherwise idle VM. The ratios use the median of
the peer's six runs, which ranged from 575 to 716.

| Version | Runs | Median | Ratio | Store |
|---|---|---|---|---|
| sglang-router | | 694 | | |
| 0.2.0 | 576, 534, 565 | 565 | 0.81 | 168 |
| 0.3.0 | 635, 646, 626 | 635 | 0.91 | 269 |
| `--variant stock`: no IDs, no `finish`, no stored text | 658, 627, 667 | 658 | 0.95 | 242 |
| A commit interval of 10 ms instead of 3 | 527, 606, 612 | 606 | 0.87 | 173 |
| `batch_pause_s = 0.008` | 566, 571, 515 | 566 | 0.82 | 205 |

The rise is in the scheduler, from 283 to 344 µs. The shorter commit interval explains about half of it.

The goal would take a cut of 45%, and the profiles have no such part. Of the gateway's samples, 19% are in the event loop
with its reads, 13% in socket writes, 8% in HTTP parsing, 5% in hashing and 5% in JSON decoding. Of the scheduler's, 15%
are in socket writes, 13% in reports, 10% in requests, 9% in building batches and 9% in the event loop. No code was changed
for this goal. The two settings above cost latency, and neither comes near it.
