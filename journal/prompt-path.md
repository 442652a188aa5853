# The path of a prompt to a real server

Agents resend their whole history, and a server needs all of it. The gateway already sent only the new messages to the scheduler.
But for each attempt the scheduler collected the whole prompt, from the store or a cache of 128 MiB, and the host decompressed,
scanned and joined it. After a miss, the gateway translated and compressed the whole body again.

The floor is one read of the body, one hash of it and one write: about 0.3 ms for 500 KB. A model took all figures on a shared
32-core Xeon at a load average of 25 to 45, which made the same code up to twice as slow.

## Design

- **A host keeps each attempt's prompt, and the shard remembers which hosts have which.** A dispatch names an earlier attempt and carries
  the parts after it. Attempt IDs are never reused, so a stale entry cannot give a wrong prompt. The shard does not learn of evictions;
  the host then asks for the whole prompt, as it always could.
- **The shard decides how long text may stay.** The prototype kept 8,192 prompts of any size for good. Now the host drops a program when it leaves the
  shard's memory, and all of a shard's programs when a generation ends. A takeover therefore empties the caches, as it emptied the shard's before.
- **The request is a list of the cached buffers,** for one `sendmsg`. The joined body had been a second copy for the length of the stream.
- **A translated history is adapted once.** One marked message, such as Codex's `phase`, made every later call decode and encode everything.
  No step looks across the start of a turn, so the adapted turns are kept too. 40,000 random requests had the same bytes as before.

## Each change by itself

µs in one process, range of three alternating runs.

| Step | History | Before | After |
|---|---|---|---|
| The host builds a follow-up's request, from uncompressed parts | 122 KB | 135 to 184 | 18 to 29 |
| | 500 KB | 721 to 936 | 24 to 35 |
| The same, with marked messages | 500 KB | 2,679 to 3,047 | 159 to 196 |
| The gateway translates a chat follow-up; it counts JSON values with SIMD | 585 KB | 1,111 to 1,391 | 228 to 339 |
| A Responses follow-up; it searches for tools in the input with SIMD | 122 KB | 673 to 718 | 377 to 405 |
| | 589 KB | 2,101 to 2,553 | 620 to 722 |
| A whole chat prompt, no longer compressed unless it is stored | 585 KB | 5,138 to 6,043 | 2,837 to 3,116 |
| A supplied chat prompt, also without hashes and segments | 585 KB | 5,243 to 6,273 | 2,120 to 2,561 |

StringZilla searched 490 KB in 17 µs, glibc's `memmem` in 65 and `bytes.find` in 177. Its `count` is six times slower than Python's on dense
input, so values are counted by a translation and a sum.

## Whole fleets

Streams of 300 tokens with histories of 505 KB, at 150 chat calls/s on 20 mock servers, three runs each. The old and the new code ran at the same time, and the router
after each pair. The old code needed two gateways and three hosts, and the new code had one of each. The columns include the [output path](stream-reads.md).

| | CPU per call, ms | Added first token, p50 ms | p99 ms |
|---|---|---|---|
| Before | 21.3, 24.6, 23.6 | 200, 136, 175 | 729, 546, 543 |
| After | 7.7, 8.1, 8.0 | 45, 40, 43 | 145, 367, 89 |
| sglang-router 0.3.2 | 11.3, 14.0, 15.6 | 44, 7, 5 | 263, 60, 34 |

In one run at 122 KB, a request took 0.5 ms to translate, 7 ms to wait for the next commit, 4 ms to commit, and 3 ms in the host.
What remains is the whole prompt of a program's first call, which each turn of an inferred program sends: 5 to 9 µs per KB in the gateway, and 13 on Responses.
About half of that decodes JSON strings for the segments, whose token counts and hashes need the text.

## Wrong guesses

- **That a program stays on its host.** Over a shared KV store most calls change their engine. With two hosts, about 40% of the calls then needed their
  gateway's whole prompt. The scheduler's cache grew from 128 MiB to the hosts' 2 GiB, which ended that. A placement cost of 20 ms for a change of host
  then cut the text that four hosts receive from 66 to 34 KB per call.
- **That the gateway's limit on kept bodies was harmless.** It shared its counter with unconfirmed requests. A backlog therefore made calls durable, each of
  those stored its whole history, and that grew the backlog. Kept bodies now have their own counter.
- **That the first token waited for one commit.** The scheduler sized a server's ceiling by the measured cost model, and the adapter its need by the default one.
  Up to half of the requests waited about 17 ms for a grant. Large tools had the same effect.
- **That accepting connections was enough.** libuv accepts one per iteration, which was the saturated gateway's admission control. These are single runs
  at 900 calls/s of 122 KB on one gateway, all of new sessions:

| Gateway | A new connection's answer, s | Gap in streams, p99 ms | Calls/s completed |
|---|---|---|---|
| One connection per iteration | 17 to 25 | 196 | 403 |
| All connections | 0.7 to 5.8 | 2,186 | 129 |
| All connections, 16 completions per iteration, and 503 above a predicted wait of 5 s (chosen) | 0.1 to 0.4 | 276 | 254 |

Reading and rejecting the excess costs the rest. Accepted calls still waited 10 s there, because the rate fell while they waited.
The limit is now 10 s, because 5 s rejected 1,026 calls while one gateway took 4,000 new Responses sessions at 300 calls/s.

## Not built, or no gain

| Option | Result |
|---|---|
| Dropping a body once its stream has started | The least memory, but a miss would then fail a call |
| Responses with `store: false` without stored text | It saves their compression, 4 µs per new KB. A reference in the unparsed history would make the body insufficient |
| A key over the raw bytes of Messages, without `cache_control` | It would save the translation of four turns, about 0.4 ms per call, but stored hashes depend on the key |
| zstd at levels -1 and -5 | No faster on source code, and 25 to 55% larger |
| Huge pages for gateways and schedulers | 3 to 5% of their CPU time, near the noise |
| The hosts without `PYTHONMALLOC=malloc` and huge pages | No difference |
