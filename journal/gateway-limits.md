# Bounding a gateway's memory, and surviving proxies

## The problem

192 KB of pipelined reads whose replies were never read took a gateway from 35 MB to 2 GB. The
connection stopped reading when its write buffer filled, but went on dispatching the requests that it
had already parsed. Reading every write path and collection for the same kind of fault found more:

- A multiplexed connection had no limit on unread responses.
- Nothing limited the sum over connections.
- Each `GET /v1/cluster` started a task and a request to every shard, which scans its live programs.
  Any tenant could send 100,000 of them on one connection.
- 60 KB of short header lines became about 1 MB of objects, on each connection.
- A complete body behind a long poll, and a body in tiny pieces, were not counted or undercounted.

## Measurements

`python journal/experiments/gateway_memory.py` runs each case for 12 s, with a 2 GB limit on the
gateway's address space. The table has the gateway's peak resident memory, and the longest latency
of another tenant's small read. Each case ran once, on a shared 32-core machine. Values near 1,880 MB
are the limit.

| Case | 4a00eae | Now |
|---|---|---|
| 64,000 pipelined reads of `/openapi.json` | 214 MB, 0.20 s | 44 MB, 0.02 s |
| 10 connections with 40,000 pipelined reads of a 400 KB result | 1,730 MB, 0.05 s | 56 MB, 0.04 s |
| 200 connections with 6,400 pipelined reads | 1,882 MB, 2.07 s | 89 MB, 0.06 s |
| 40,000 multiplexed reads of that result | 1,880 MB, 0.90 s | 188 MB, 0.77 s |
| 100 multiplexed connections with 400 reads | 1,875 MB, 4 failed reads | 468 MB, 0.38 s |
| 100,000 multiplexed `/v1/cluster` | 543 MB, 4.94 s | 103 MB, 0.73 s |
| 60,000 of them with distinct `prompt_tokens` | 420 MB, 2.88 s | 86 MB, 0.43 s |
| 2,000 unread streams of that result | 39 MB, 0.06 s | 48 MB, 0.06 s |
| 5,000 connections with 7,000 header lines | 1,882 MB, 8 failed reads | 51 MB, 0.06 s |

The first three rows are the effect of not dispatching while blocked and of parsing in steps. The
fourth is the limit per channel, the fifth `gateway.unsent_bytes`, the next two the coalescing of
status queries with the limit on tasks per route, and the last the limit on header lines. The stream
case shows nothing, because the kernel's send buffer holds 400 KB; `tests/http` covers a 32 MB stream.

## Options

**Pipelining.** Closing a connection beyond some depth is simplest, but breaks a client that does
read. httptools cannot pause inside a buffer, so the connection feeds it in steps. Fixed steps of 8 KB
parsed every larger body twice and joined the pieces, and queued up to 450 requests (105 MB in the
third row). A step now ends at the first line break after 2 KB: a compact JSON body has none, and
every further request has one.

**Multiplexed responses.** A window of requests in flight cannot work: long polls legitimately number
tens of thousands, and a response's size is unknown until it arrives. Closing the connection can
livelock a slow reader, because the SDK resends everything. Above 32 MB unread, a large response is
replaced by a small 503, which the SDK retries, so the client advances at the speed at which it reads.

**Which connection to close at the shared limit.** The largest backlog can belong to a fast client
that has just been sent a large page. The longest-blocked connection cannot.

**`Content-Encoding`.** Decoding would run before authentication, and 1 KB could cost 8 MB of work.
The gateway answers 415 and names the encoding.

**`Host` without keys.** Allowing names without a dot would have kept nginx's default `Host`, the
upstream's name, working. Such names can be spoofed on a local network, so they need
`auth.allowed_hosts`. Ignoring a Basic password whenever a request has an `Origin` broke the
dashboard, because Chromium sends `Origin` for same-origin module scripts; that rule now covers only
tenant routes, and operator routes change no program.

## Default nginx

nginx gives up after 60 s of silence, and then disables the server for 10 s. Completions once got
status 200 and whitespace after 50 s for this; gateway-delivery.md says why that was removed.
A native long poll cannot start early, because its status, 200 or 202, is not known in advance.
Ending every poll after 50 s would break scripts that wait longer, so only polls over HTTP/1.0 end then,
which is what Debian's nginx speaks by default. Behind other proxies, the client must choose `wait_s`.

## CPU

HTTP handling alone, with 14 headers and a stub transport; the best of seven batches, three times,
alternating:

| Body | 4a00eae | Now | With the access log |
|---|---|---|---|
| 8 KB | 6.3 to 7.5 µs | 8.3 to 9.8 µs | 31 to 40 µs |
| 100 KB | 7.4 to 7.7 µs | 10.3 to 12.3 µs | 36 to 40 µs |

Request IDs, the origin check and the accounting cost about 3 µs. The access log costs about 25 µs, so it
is off by default. `dict(zip(map(bytes.lower, ...)))` was no faster than the comprehension (1.14
against 1.07 µs).

## Bodies of 32 MB

`journal/experiments/large_bodies.py` sends new conversations of 16 images from one tenant, and small
calls from another. Each row is one run of 10 s on a shared machine with a load average near 18.

| Large clients | Small calls completed | Their median | Their maximum |
|---|---|---|---|
| None | 289 | 14 ms | 30 ms |
| 1 | 48 | 18 ms | 994 ms |
| 6 | 17 | 29 ms | 3,933 ms |
| 1, paced | 130 | 13 ms | 1,090 ms |
| 6, paced | 145 | 13 ms | 1,010 ms |
| 6, paced, PostgreSQL | 106 | 14 ms | 1,246 ms |
| 1 with five images (10 MB), paced | 174 | 14 ms | 315 ms |

A profile shows no single cause: the gateway, the scheduler, the store and the engine host each copy
the body several times, and a small call that follows it waits in each. Pacing a tenant's bodies above
8 MiB at 16 MiB/s limits the delay to that of one body. Removing the rest needs prompt text to bypass
the scheduler. No run lost a lease or an attempt.
