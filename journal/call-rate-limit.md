# What limits 20,000 calls a second on one machine

The targets were an added p99 of 200 ms and 25 KB of writes per call, with all roles, the clients and three PostgreSQL members on one
32-core EPYC virtual machine.

```sh
python journal/experiments/time_table.py DIR --rate 20000 --programs 40000 --engines 400 --schedulers 8 --gateways 6 --engine-hosts 5 --workers 5 --warmup-s 15 --duration-s 75
```

@TABLE@

## Changes

| Change | Evidence | Gain by itself |
|---|---|---|
| **Bounded cycles.** A scheduler handles 128 requests per commit, and a gateway yields after a read of 128 KiB | With one process per role and 4,000 calls/s offered, 2,050 to 3,430 completed while no process had more than 0.9 of a core. There were 10 commits a second, and whole seconds without a result: the backlog passed each role as one batch, while the others were idle | 1,579 to 2,705 calls/s in single runs on a shared machine, with the scheduler now saturated. With the next change, the full load on tmpfs rose from 11,800 to 14,700 calls/s to 16,600 to 19,900 |
| **Python's own allocator,** with `MADV_COLLAPSE` for huge pages | `PYTHONMALLOC=malloc`, which huge pages had needed, put 18% of a scheduler's and 25% of a gateway's samples into glibc's allocator | At 2,200 calls/s, three runs: the gateway fell from 294 to 306 µs to 273 to 286, and its memory by a third. The scheduler and the host were unchanged. Without the collapse, the gateway took 281 to 287 µs; it matters for [streams](stream-cost.md) |
| **Direct stores to struct fields** | msgspec's `__setattr__` kept 147 stores per call on CPython's generic path | 599,000 to 565,000 instructions per call in `shard_cost.py` |
| **A commit interval that grows with the scheduler's utilization** | A call cost the scheduler 390 µs at 2,200 calls/s, and 270 in full batches | With 16 ms times the squared utilization, SQLite and 2,000 calls/s: 1,000 and 1,018 µs per call fell to 883 and 886, and the p50 rose from 19 to 28 ms. The factor is now 12 ms |
| The benchmark loads every gateway | Five workers used five of the six, each at a full core | Not measured apart |
| No order of live programs, no second parse of the SDK's messages, fewer temporary objects | 2 to 4% of a profile each | @IR@ |

## Tried or estimated, and not kept

| Idea | Result |
|---|---|
| Fewer statements in `commit_batches`: 16 to 9 for a usual commit | 924 to 888 µs of a backend's CPU for a commit of one call, and 2,035 to 2,043 for 25 calls (`experiments/commit_cost.py`). That does not pay for a second path through the fencing checks |
| A short log entry, or `Program` embedding its record | By the profile, at most 3% of the scheduler and 40 bytes. An entry consists mostly of the call's own hashes. A takeover now derives the fields that it copies |
| `__setattr__ = object.__setattr__` in a base class | No effect: msgspec replaces the slot when it creates each class |
| Compiling the core with mypyc | Not tried. Modules that define structs cannot be compiled, and compiled code would read their fields more slowly than the interpreter does |

The first version of the huge page thread called `time.sleep`, which the fleet simulation replaces. Simulations then hung or failed their handshakes.

## Bytes

Each byte is written six times. Per call and write, 25 KB allows 4,170 bytes; the mean of the WAL and the tables is 5,300, and partial pages add 150.

| Source | Bytes | Could save | How, and at what cost |
|---|---|---|---|
| Prompt, compressed | 2,850 | 600 | One zstd frame per commit. That gains 21% on the benchmark's text, but 7% on Python source. Every read would decompress a whole commit, and the archive could no longer copy in SQL |
| Result: 600 of entropy, the rest metadata and framing | 830 | 60 | A table of its own for the text |
| Snapshots of live programs | 500 | 330 | A third of the rate, which made a takeover's replay [three times as long](commit-pipeline.md) |
| Log entries and usage totals | 300 | | |
| Rows of finished programs | 115 | | |
| Row headers, TOAST chunks, indexes and full pages | 700 | 290 | Log rows of one page, and one `stored_keys` row per commit |

The savings are calculated, and only all of them together would reach 25 KB. None was built: the disk above would not carry that either.
Prompts and outputs alone are 21 KB. Writing prompts once per member needs a [second replication protocol](store-writes.md).

## What stands in the way

- **The disk,** as above.
- **Cache misses.** A scheduler's profile is flat: no function has over 5% of the samples. A third of the interpreter's samples are on the first access to a
  field's value, and `_build_record` takes 0.9 µs in a loop but 4 µs in the scheduler. A call costs 270 µs in full batches beside idle cores, and about 380 on the full machine.
- **The fixed cost of a commit** in a lightly loaded fleet: 0.9 ms in a backend, and about 1.7 ms for its replication. The members' failure detection takes about 0.4 cores per cell at any load.
