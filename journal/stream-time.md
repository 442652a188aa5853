# Where the time of a streamed call goes

This continues [stream-cost](stream-cost.md). A call has a history of 122 KB and 300 tokens, which take 70 polls. A model took all figures on a
32-core EPYC virtual machine, whose speed varied by 20% between sittings, so only runs at the same time are compared.
[stream-relay](stream-relay.md) continues it.

## CPU time

Milliseconds per chat call at 300 calls/s, from one sampled profile each. "Before" had two hosts and two gateways, and "after" one of each.

| Part | Host, before | After | Gateway, before | After | Scheduler, before | After | Store, before | After |
|---|---|---|---|---|---|---|---|---|
| Kernel | 0.76 | 0.68 | 1.00 | 0.98 | 0.16 | 0.11 | 0.16 | 0.17 |
| Interpreter, with its patterns | 1.79 | 1.71 | 0.89 | 0.84 | 1.03 | 1.35 | 0.15 | 0.17 |
| libc: copies and `malloc` | 0.33 | 0.15 | 0.30 | 0.19 | 0.15 | 0.04 | 0.04 | 0.04 |
| JSON and msgpack | 0.16 | 0.14 | 0.09 | 0.07 | 0.09 | 0.09 | 0.01 | 0.01 |
| Event loop | 0.04 | 0.04 | 0.10 | 0.03 | 0.03 | 0.02 | 0.01 | 0.01 |
| HTTP parser | 0.02 | 0.02 | 0.02 | 0.01 | | | | |
| Hashing, searches, SQLite | 0.04 | 0.04 | 0.05 | 0.06 | | | 0.06 | 0.05 |
| Total | 3.16 | 2.81 | 2.47 | 2.20 | 1.47 | 1.62 | 0.43 | 0.46 |

"After" is from a slow sitting, whose total of 7.1 ms compares with 5.9 to 6.5 in the final runs. The scheduler's rise is the pacing of stock servers in
[deadline placement](deadline-placement.md), which arrived meanwhile. It still adds about 0.2 ms per call, and a few milliseconds to the first token.

The limit is 1.25 ms: the system calls of 70 reads and writes, one read, hash and write of the body, and one connection. A bare Python relay takes 2.7 ms.
The collector took under 1% of any role. In the profile before, the work of the polls was 1.6 ms in the host, 0.35 in the scheduler and 1.35 in the gateway,
and periodic work under 0.15 ms in all.

## The first token

Milliseconds at 600 chat calls/s before the changes, from timestamps in each process.

| Stage | p50 | p99 | It waits for |
|---|---|---|---|
| Gateway to scheduler | 0.7 | 4 | The translation |
| Admission | 7.1 | 14 | The next commit, every 12 ms |
| Commit | 4.2 | 15 | The store |
| Dispatch to request | 1.0 | 31 | The host's reads and pauses |
| Request to first chunk | 3.4 | About 11 | The same; the server's own wait for a step is subtracted |
| First chunk to client | 12.3 | 27 | The host's next frame, and the reads before it |

**The tail was the host's garbage collector.** Its cache of prompts and its model of the servers' caches gained seven tracked objects per call, so a collection
started about every 24 s. It walked the 75 objects of each open stream, took 70 to 133 ms, and found nothing. At 350 calls/s on one host, the backlog of one such
pause made the p99 250 ms. Pauses of 30 to 50 ms followed about once a second, when the host reported the service of a fifth of its streams.

## What each change gained

| Change | Gain by itself |
|---|---|
| Python's own allocator, with its arenas collapsed into huge pages and glibc's heap grown in them | 7.40 to 6.67 ms. Without huge pages, that allocator equals `malloc` with them |
| One host and one gateway per 300 calls/s, in place of 250 | 6.46 to 5.89 ms at that rate, for 7 ms of the median first token. A busier process finds its code in the CPU's caches |
| A preview goes from one template to the socket, and a poll touches neither the request nor a list of strings | 7.83 to 7.54 ms |
| The host keeps no `memoryview` per call, and collects after a growth of 400,000 objects | No collection in any later run, of up to 50 s. A host whose caches still grow should have one every few minutes, and a longer one |
| Servers report their service in turns, and a tick sends its frame before it reads | Not timed singly. The p99 of the first token at 350 calls/s on one host fell from 250 to 102 ms with these and the last row, in single runs |
| A run covers chunks of several events | A host behind such servers had spent about 5 of 14.5 ms per call in the general parser and in its reports |
| A run covers changes of `created`, which SGLang sets in each chunk | Not timed. Every ninth read had taken the general parser |
| Hosts read a shard's servers together, at the same Unix time, and the shard joins small frames | Not timed singly. With 36 gateways, nearly every preview had been a frame of its own |
| A server that streams is probed every 1.5 s, in place of 0.5 | 0.5 ms per second and server. At 2 s, each probe under TLS needed a handshake |
| Whole prompts after a miss share the gateway's limit per iteration | Not timed in a pair. Thousands of misses had paused a gateway for up to 7 s. One at three times its capacity now pauses for at most 65 ms |
| A token count also bounds the prompts that extend it | No `/tokenize` per call of over 230 KB, on a server whose context exceeds `limits.context_tokens` |
| Placement reuses an engine's sum of weights | The scheduler fell from 1.9 to 2.1 ms to 1.2 to 1.5. It had visited the 57 calls of each of 17 candidates twice |

## What failed

| Attempt | Result |
|---|---|
| `MADV_COLLAPSE` of glibc's heap too | With histories of 480 KB, the copies blocked a host's page faults for up to 1.2 s |
| Sending a tick's frame before its reads, without writing it at once | No gain, because the write waited for the end of the callback |
| One slice of reads per iteration, so that calls start sooner | An overloaded host read so rarely that full sockets woke it for the general parser, and it did not recover. Reads now get half of the time |
| `findall` in place of `split` | 0.5 of 11 µs per read. It was kept because it is simpler |
| One pattern over all reads of a tick | 2 to 4 µs per read, before the checks and counts that it still lacked. At most 0.2 ms per call |
| All `recv` calls before any parsing; `recv_into`; reads of 4 KB | No gain |
| A narrower search for tagged tool call IDs | 0.4 of 3.5 ms per whole prompt |
| Smaller or shared buffers for TLS records | No gain: a record takes 1.9 µs in OpenSSL |

## What stands in the way

Nine of the 18 final runs were within 0.65 of the router, and none within 0.5. Seven had a median first token within 35 ms, and 16 met the limits on its p99 and on the gaps.

- **Half of the router's time is about 5 ms, and the kernel alone takes 1.7.** Of a host's read of 11 µs, `recv` takes 5 to 6, the pattern and the comparisons 2,
  decoding 1 and the stream's state 2 to 3. Apart from the reads and writes of the polls, no function has over 3% of its role.
- **The same code takes two to three times as long as in a warm loop.** Only batches help, and the first token has no time left for them.
- **The interpreter matters.** These runs had a CPython 3.11 that was built without profile-guided optimization. A 3.13 with it took 6 to 11% less.
- **TLS** costs a record per token and, with this machine's preference for P-384, 3 ms per handshake. 2 to 4% of the calls need one, but all of them while the load rises.
- **KV events** cost 2.3 ms per second and server at 40 batches per second, a third of it in ZeroMQ's thread. Reading its protocol from a polled socket would halve that.
- **A history that the host lacks** costs 1.1 ms there and 0.5 in the scheduler at 480 KB. Half of the host's part is one scan of the JSON.
  The gateway needs 3 to 6 ms for the first call of a program, because token counts need the decoded text.
- **Fresh memory** is slow in a virtual machine that gets its pages on demand. Processes whose caches were filling at 100 MB/s paused for 0.1 to 2 s there.
  The final runs touched the machine's memory first.
