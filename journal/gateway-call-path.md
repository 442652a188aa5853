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
