# What a gateway does with a repeated prompt

[Prompt keys that cannot collide](gateway-keyed-hash.md) has the later hash and measurements. The byte
search now starts at 12 KB, and also applies to inferred programs.

## Problem

Agents on the OpenAI and Anthropic APIs send the whole conversation with every call: 250 KB at 60k
tokens, of which about 4 KB is new. Parsing, hashing, compressing and storing all of it would make a
program's cost quadratic in its length. Gateways are stateless, and a follow-up can reach any of
them, so a per-gateway cache of prefixes would lose its hits as gateways are added.

## Design

The messages before the last assistant message were the prompt of an earlier call. The gateway
hashes their raw bytes into `base_key`, and sends only the rest. If the scheduler knows no such key
(a first call, a compaction, an edited history), the gateway sends the whole prompt. It keeps the
body until the call is admitted, and no longer.

## Measurements

`python journal/experiments/gateway_cpu.py`: one gateway behind a stub scheduler, prompts of Python
source. The 32-core VM was shared, with a load average of 30 to 50, which about doubles every figure
compared with the best in-process loop. Variants ran at the same time, three runs each. The figures
are µs of gateway CPU per chat call.

| Variant | 10k tokens | 60k | 250k |
|---|---|---|---|
| Decode `messages` as raw spans, hash the old ones | 184 to 231 | 530 to 568 | 2,631 to 2,860 |
| Find the history by byte search, never scan it | 182 to 220 | 354 to 420 | 1,534 to 1,995 |
| The same, with glibc's trim and mmap thresholds at 256 and 32 MB | 190 to 211 | 297 to 349 | 605 to 823 |
| The same, with one freed 30 MB block instead (chosen; a separate run) | | 286 to 325 | 875 to 968 |

**Byte search.** I assumed that skipping a JSON value was nearly free. On 1 MB, msgspec's skip took
761 µs and xxh3 took 14 µs. The gateway now looks for `"messages":[` from the front and for
`"role":"assistant"` from the back, and parses the body without the span between them. A search can
be fooled by nested objects, so it is only a guess: the scheduler knows the span's hash only if it
is exactly an earlier, fully parsed prompt. Any error repeats the work on the whole body. A
property test compares both paths on such inputs. The search gains nothing at 40 KB, so it starts at
32 KB. It does not apply to indented JSON, or when the program ID must be derived from the first
message; those requests take the first variant.

**Heap trimming.** After that change, system time rose to two thirds of the total at 250k tokens:
glibc returned each body's memory to the kernel and faulted it in again. Its thresholds can be set
only through the environment or `mallopt`. Freeing one large block raises them too, in one portable
line, though only to 60 MB. That costs about 200 µs against the best setting when 128 clients upload
1 MB each at once, and uses 60 to 80 MB instead of 130 to 170 MB.

**Roofline.** `GET /health` costs 18 µs. A 1 MB body is copied four times (socket, `bytes`, parser,
join), at about 30 µs per copy in cache, and hashed once, so about 300 µs with the fixed cost of a
call. The rest is page faults and cache misses. Receiving straight into one buffer would save two
copies, but means bypassing the parser for bodies; not tried.

## Small prompts

At 2k tokens the best in-process loop takes 56 µs per call: 22% compression, 13% JSON, and the rest
spread over about 50 Python calls, none above 8%. No option in this table was adopted.

| Option | Result |
|---|---|
| zstd level -1 instead of 1, on 4.5 KB | 15.0 instead of 19.1 µs, but 1,966 instead of 1,557 bytes, and the store is bound by bytes written |
| zstd level -7 | 12.2 µs, 2,665 bytes |
| Level 1 with `min_match` 7 and smaller hash tables | 17.2 to 17.8 µs, 1,613 to 1,987 bytes |
| Run the event loop at most every 2 or 4 ms, to batch work | 232 to 262 µs against 226 to 248 without. On the loaded machine, requests already arrived in batches |

### Not compressing short text

Live, compression costs more than its 28 µs per 3.8 KB in a warm loop. It is a third of the gateway's
instructions, and its tables compete with the interpreter for the caches. Text shorter than
`gateway.min_compressed_bytes` is therefore stored as it is.

| Threshold | Gateway plus scheduler at 2k tokens, µs | Store there, µs | Gateway on `swing`, µs | SQLite's disk bytes per call on `swing` |
|---|---|---|---|---|
| 0 | 483, 494 | 162, 160 | 228 | 14,015 |
| 4 KiB | 487, 479 | 167, 160 | 224 | 15,164 |
| 8 KiB (chosen) | 444, 440 | 167, 167 | 206 | 16,364 |

The `swing` columns are single runs of `plas bench --rate 2500` with one process per role. I expected 4 KiB to give two
thirds of the gain, since it covers two calls of three at 2k tokens. It gave almost none, probably because the
remaining compressions then run cold. A cell that is bound by its disk should set 0.

## Responses and Messages

Both translate the whole history, and then use the same keys, so they compress and store only what
is new. That cost about 900 µs at 60k tokens, against 490 for the first chat variant in the same run.
Raw spans cannot work for Messages clients that move `cache_control` to the newest message, since
that changes the bytes of old ones. Responses could use them; `previous_response_id` avoids the cost
altogether.

## In a whole cluster

`plas peers cpu --duration-s 10 --variant peer --variant chat`, one run each, at a load average of 50
to 80. No system was busy at these rates, and the runs preceded the scheduler's longer commit interval.

| Prompt tokens | Calls/s of plas | Gateway, µs | Scheduler, µs | sglang-router, µs | Ratio |
|---|---|---|---|---|---|
| 2k | 1,378 | 266 | 177 | 857 | 0.52 |
| 60k | 193 | 880 | 680 | 2,847 | 0.55 |
| 250k | 41 | 2,347 | 2,792 | 8,014 | 0.64 |

The gateway costs up to three times its figure above. At 60k tokens and 330 calls/s its profile has
28% in the event loop and socket reads, 12% in socket writes and 12% in compression, which includes
each program's first, wholly new prompt. No other line exceeds 6%. Most requests wake the process
alone, so I attribute the difference to cold caches and unshared system calls; I did not confirm
that with hardware counters.
