# The output path of a streamed call

A server sends one event per token. At ebf8cea each token woke the engine host, and passed through the whole accounting of
its attempt. A call of 300 tokens with a history of 122 KB cost 15.8 ms of CPU time, 10.8 of them in the host, beside 11.7 in
sglang-router. A Python relay without scheduler or store needs 2.3 ms, half of it in the kernel: about 5 µs to read and 8 µs
to write each stream once. That is the floor of this design.

Unless stated, a model took these figures on a shared 32-core Xeon, whose load made the same code up to twice as slow.
Small changes were therefore compared inside one process, alternating by server, by message or twice a second.

## Design

- **A timer reads the streams.** After its first output, a socket gets an `SO_RCVLOWAT` of 32 KB. Tokens then wake nobody, but the
  server's close does, so a stream still ends at once. The adapter owns its sockets, because a transport cannot be read on demand.
- **One tick reads a tenth of the servers, and sends one frame.** Other reports wait for that frame if it is due within a tick.
- **A run compares bytes.** Consecutive events differ only in their text and their counts. One is decoded in full, with a NUL as its
  text to prove which field that is. One pattern then splits the raw input, and two SIMD counts check the skipped bytes.
  Anything else, such as log probabilities, llama.cpp's timings or a proxy's merged chunks, takes the general parser at the same period.
- **Counts and times are recorded at each read,** and only the text is added later. The prototype deferred all accounting for a second, so
  a cancellation lost tokens and pacing saw old progress. A cancellation now also reads the socket a last time.
- **Previews are batches of tuples** from the host to the gateway, which writes each from a template. They carry the token count, which a
  cancelled call needs. Service follows every 5 s, as for unstreamed calls. P3 is unaffected, because the grant covers the whole request.
- **A stream needs no probe of its own** if a periodic one has found the model since its first output.

## What each change gained

| Change | Gain |
|---|---|
| The timer, own sockets, and one typed `decode_lines` per read | The host fell from 10.8 to about 4.3 ms per call |
| Batches, the gateway's template, and one small object per stream in the host | All roles fell from 9.7 to 8.0 ms, with about 0.5 ms from changes to the request path |
| Byte comparison in place of httptools and `decode_lines` | 6.8 to 3.6 µs per read of four events, in a loop |
| A period of 110 ms in place of 100 | 71 writes per call in place of 79. The p99 of the gaps exceeds the period by 11 to 17 ms unless the machine is overloaded, so 115 ms left no margin below 130 |
| No probe per result | One connection per call, about 4% of the host. It was not timed singly |

On an idle EPYC, alternating with sglang-router, the result was 6.4 to 7.0 ms per call against 8.9 to 10.4
([later work](stream-cost.md)). The ratio of 0.69 to 0.76 misses both 0.5 and 0.65. The host takes 2.7 to 3.0 ms, the gateway 2.2,
the scheduler 1.2 to 1.5 and the store 0.3. Responses, on the shared machine, took 0.5 ms more than chat in the gateway.

Reads and previews are now about 2.6 ms of that. The rest is work per call, spread over hundreds of functions that each run cold.
Only larger batches make it cheaper: one busy host gave 0.63, but a p99 of 745 ms for the first token.

## What failed, or gained too little

| Attempt | Result |
|---|---|
| Stripping the known bytes from each event in Python, after httptools | 2.5 to 4 µs of 27 per read. Python's work per event remained |
| A pattern with all literal bytes | 5.0 µs against 3.6, and one pattern per form of ID |
| `recv_into` a shared buffer, or `readv` | No gain; up to 9% slower |
| Rendering a whole batch before its writes | 14.7 against 14.6 µs per preview |
| Writing from the template straight to the transport | 12.5 against 14.6 µs, but it bypasses the limit on unsent bytes. It was [later adopted](stream-cost.md) for idle transports |
| Huge pages for Python's own arenas, by `MADV_COLLAPSE` | 6% of a read |
| Sleeping until the next tick, so that a host starts and ends calls in batches | 7% of the host, but a dispatch and then its connection each wait for a tick |

The first guess was that cache misses dominate a read. They do in the scheduler and the gateway. In the host, the same decode in a tight loop
was just as slow under the machine's load, so only fewer instructions helped.

Text still passes through the scheduler. Its relay costs about 0.25 ms per call, and lets it count the tokens of a cancelled call
and drop the previews of a replaced attempt.

## Calls that moved between equal servers

The rig's servers prefill at once. The ridge of the cost model held the step overhead at the ratio of all terms, so the server with the most
prefills seemed to have steps of 0.2 ms instead of 25. The shard then aborted and moved 10% to 40% of the calls in bursts, each for another dispatch and
request. The overhead now has its own ridge. In 34 s at 200 calls/s, the moves fell from 757 and 1,168 to 44, all in the first seconds.

## TLS and KV events

Each completion and each probe had its own connection. With P-384, which this machine's OpenSSL prefers, a handshake cost the host 6.3 ms,
and 5.6 with a resumed session, because the key exchange remains. TLS connections are now reused, and the host fell from 12.1 to 5.9 ms
per call at 60 calls/s. The cost is that no close ends a stream, so its result leaves at the next read: 69 ms after the last token at the median,
against 23. Plain connections are therefore still not reused.

A probe may reuse a connection only if no other has been opened since. Otherwise it could reach a draining server, and vouch for the answer of its successor.

KV events of full caches, at 40 batches per second and server, were 10% of the host's main thread. That was left as it is.

## A stream that a working server cuts short

A sampled stream ends at once when its server is lost, because a retry must first wait for a slot and then almost always diverges. A server that
passes its health check has that slot, and can be greedy by default. Its stream therefore waits for the retry. If that diverges, the client's
resubmission joins the second run.
