# Relaying previews without reading them

This continues [stream-time](stream-time.md), with the same traffic: 122 KB of history, and 300 tokens in about 70 polls. A model took all figures, on an idle 32-core EPYC virtual machine
unless stated. Equal runs differ by about 0.1 ms per call there, even at the same time, so smaller gains come from profiles.

## Design

- **The host sorts previews by gateway.** A dispatch names the connection and the request of each of the call's streams, and `Stream` replaces them. The shard forwards one byte string per server and gateway.
- **The gateway drops a replaced attempt's previews,** by the attempt's number in the request's latest `TextDelta`. That delta still passes through the shard's own checks.
- **Routes end with their generation,** because another owner numbers its connections differently. The host renumbers them, so the shards of a shared server cannot confuse theirs.
- **A joining stream gets no delta before its commit.** A batch could pass one that waits, and leave a gap. The host repeats the output after that commit anyway.
- **Token counts stay encoded** until a call ends early. A stream's wait clock follows its reports of service, every 5 s, as that of an unstreamed call does.

## Before and after

Three alternating rounds of c4edbb39 and 9da663a8 at 300 calls/s, in which sglang-router took 9.27, 9.11 and 9.58 ms per call. Times are in milliseconds.

| API | CPU per call, before | After | Ratio to the router, before | After | Median first token, before | After | p99 gap, before | After |
|---|---|---|---|---|---|---|---|---|
| Chat | 6.22, 5.75, 6.04 | 6.03, 5.52, 5.87 | 0.63 to 0.67 | 0.61 to 0.65 | 32 to 34 | 27 to 30 | 118 to 119 | 124 to 126 |
| Messages | 6.25, 6.25, 6.13 | 6.29, 5.72, 6.01 | 0.64 to 0.69 | 0.63 to 0.68 | 34 to 35 | 28 to 31 | 117 to 119 | 124 |
| Responses | 6.26, 6.20, 6.24 | 6.03, 5.94, 6.05 | 0.65 to 0.68 | 0.63 to 0.65 | 33 | 27 to 30 | 118 | 123 |

| Mean of those runs | Engine host | Gateway | Scheduler | Store | Total |
|---|---|---|---|---|---|
| Before | 2.37 | 2.11 | 1.29 | 0.38 | 6.15 |
| After | 2.47 | 2.04 | 1.04 | 0.39 | 5.94 |

The gain is 3.4%, and it includes the other changes to the scheduler in that period. The host, which is the busiest role, has become 4% slower.

At 600 calls/s, the final runs had a machine with up to four stolen cores. Responses took 7.65, 6.75 and 6.82 ms before, and 7.25, 6.73 and 6.05 after, with median first tokens of 62, 90 and 37 ms
against 215, 85 and 32. Both versions rejected calls at the start of a run there, when every session sends its whole history. On a quiet machine, 3d1b22d4 took 6.64 and 6.20 ms beside the router's 9.49,
so 0.65 to 0.70, with first tokens of 33 and 28 ms. In another quiet sitting, the router took only 8.56 ms at that rate.

## What each change gained

| Change | Gain by itself |
|---|---|
| The shard forwards previews unread (d1dc1baf) | 0.2 ms in the scheduler. The host spends about 0.1 ms more, to sort them and to encode the counts |
| A first token passes other streams' previews in the shard's output (d1dc1baf) | 3 to 5 ms of the median first token. The gateway had written about 230 previews before it |
| A first token does not wait for a commit cycle (3d1b22d4) | At 600 calls/s with two shards, the median fell from 35 and 38 ms to 28 and 33, in separate sittings. Half of the frames had too few previews to be relayed at once |
| A gateway translates a repeated list of tools once (81064ce0) | About 0.1 ms with 6 KB of tools, for Messages and Responses. It grows with the tools |
| A lower bound on the tolerance of an engine's calls (2fb519c8) | About 0.07 ms of placement, by the profile before. Decisions are the same |
| A period of 115 ms in place of 110 (9da663a8) | 4% fewer reads and writes, which the runs do not resolve. These mock servers step every 25 ms, so more reads now find an odd number of tokens, and send an ACK |
| A run predicts its token count, and compares the read's end (d23687b5) | 0.16 µs of 2.0 per read, in a warm loop |
| Sockets without the Python subclass (a7e61bb3) | About 0.02 ms, by the profiles |
| `OrderedDict` for the oldest KV block and session (d56e11d2) | 9 to 0.5 µs per eviction, in a loop |
| TLS handshakes in threads (22c41064) | From 3 to 15 s after a start at 200 calls/s, the first token fell from 1,140 ms (p99: 1,777) to 132 (386), and the p99 gap from 565 ms to 226, in one pair. The host's CPU time per call was a third higher in that period, and equal in the steady state |

## What failed

| Attempt | Result |
|---|---|
| A run's state as one record in a buffer per server, in place of twelve objects (affb17fe, 138f7c26; reverted) | 9.4 to 6.9 µs of Python per read on a machine with a load average above 40, where a cache miss costs about 0.4 µs. On the idle one, the reads took 1.37 ms per call against 1.28. We had tuned to our own noise |
| One nested pattern for six events, with their counts (the same commits) | Faster in a warm loop, and about 0.08 ms per call slower in the host |
| `os.read` on descriptors in that record | About 0.8 µs more than `recv` |
| numpy over all reads of a tick: compare the templates, extract texts and counts | A prototype of 60 array operations took 4 µs per read, against 10. The complete one needed 130, at about 10 µs each in cold caches, and took twice as long as the records at 150 streams per tick |
| Loading the streams' objects with a list's copy, whose misses overlap | 1.6 of 10 µs on the busy machine. It was dropped with the records |
| `TCP_QUICKACK` off, so that `recv` sends no ACK | The kernel ends that mode at the first delayed ACK's timeout: 1% of the reads still had it. Setting it for each read would only move the ACK to an interrupt |
| Pinning each role to a core; `SCHED_BATCH`; a gateway that pauses for 3 ms | No gain beyond the noise |
| A host that handles first chunks and closes only at its ticks | About 0.1 ms, for 2 to 3 ms of the first token |
| One schedule for all roles: ticks of 15 ms, commits in a fixed phase, and a gateway that sleeps between its slots | 6.04 to 5.71–5.77 ms, but a first token of 49 to 56 ms, and p99 gaps of 137 ms at its period of 120 |
| Sending a stream's last tokens with its result, after a recent preview | It would save about 0.08 ms. But the manual promises that streams reach their last token while the store is out |
| A result that does not wait for a slow `/v1/models` | Not built. SGLang repeats the request's model name, so only a probe after the answer shows that another model has given it |

## What stands in the way

**The ratio is not reliably within 0.65, and never near 0.5.** At 300 calls/s, five of nine runs are below 0.65, three are at 0.65 and one is at 0.68. All nine meet the limits on the first token and the gaps.
At 600 calls/s, a quiet machine gives 0.65 to 0.70.

- **The kernel takes 1.7 ms,** of the 4.7 that half of the router's time allows. That is 67 reads of 7 to 8 µs, 67 writes of 12 µs, one connection and two transfers of the body.
  On loopback, a write includes the client's TCP input, and two fifths of a read's time go to ACKs.
- **The rest is flat.** At 15 calls/s, a call runs 49,000 bytecodes in the host, 24,000 in the gateway and 36,000 in the scheduler. The loops over previews have 15,000 and 9,000 of them. No other function has 5% of its role.
- **The remaining trades cost latency.** One scheduler for 600 calls/s saves 0.35 ms and adds 5 ms to the first token, and could not carry a second shard after a failover. Commits and ticks every 15 ms save 0.1 to 0.2 ms, and add up to 7 ms.
- **The interpreter is worth more than all these changes.** CPython 3.13 with profile-guided optimization took 0.59 to 0.60 for Messages. The other runs had a 3.11 without it.
- **A ratio of 0.5 needs the two loops in compiled code,** with batched system calls. Their Python takes about 0.9 ms.
