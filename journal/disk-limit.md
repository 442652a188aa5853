# Every byte of a call, and the disk under them

The target is 25 KB of writes per call at 20,000 calls/s, with three PostgreSQL members on one disk. **It is missed, and no setting or
local change can meet it:** the six copies of a call's values take 26.3 KB before PostgreSQL adds a byte.
[scheduler-backlog](scheduler-backlog.md) has the latency, and the final runs of the same command.

```sh
python journal/experiments/time_table.py DIR --rate 20000 --programs 40000 --engines 400 --schedulers 8 --gateways 6 --engine-hosts 5 --workers 5 --warmup-s 15 --duration-s 55
```

## The account

One run at 05fb1cd4, on the disk of an idle 32-core virtual machine. Each of three members writes a value to its WAL and to a table.
The values' sizes are from the batches of one shard, the WAL's parts from `pg_walinspect`, and the sums from each process's I/O counters.

| Item | Bytes per copy | KB per call |
|---|---|---|
| Prompts: 6.3 KB of text, compressed | 2,860 | 17.2 |
| Results: 600 bytes of entropy, the rest timing and framing | 830 | 5.0 |
| Commit records: 345 of entries and usage, 240 of snapshots | 585 | 3.5 |
| Rows of finished programs | 115 | 0.7 |
| The log's TOAST chunks and their index | 240 in the WAL, 135 in tables | 1.1 |
| `stored_keys` and its index | 170, 90 | 0.8 |
| Other headers, indexes and free space in pages | 455, 365 | 2.5 |
| Full pages in the WAL | 300 | 0.9 |
| Table pages that are written twice | | 1.6 |
| Partial WAL pages, etcd and log files | | 0.6 |
| **Sum** | | **33.9** |

The device got 31.7 KB per call, with the rest still in the page cache, so the file system adds nothing that can be seen.

Pages are written twice mostly at checkpoints: 0.5 KB per call before the first one has ended, 1.6 with a `max_wal_size` of 4 GB, 5.8 with 1 GB and 13.6 with 512 MB.
The probable cause is that PostgreSQL extends a file with zeros, which a checkpoint's `fsync` writes while the page's content is still in shared buffers.

## What was tried

| Change | Result | Verdict |
|---|---|---|
| A compaction waits until the entries have paid for the last one. Its minimum rate used to add to its share | Snapshots fell from 494 to 392 bytes per call before compression, or by about 0.5 KB of writes. The gain is larger at lower rates | Kept |
| `shared_buffers` of 128 MB, so that fewer pages wait as zeros | 33.4 KB against 33.9, with as many pages written twice | Within the noise |
| zstd levels 6, 12 and 19 for prompts, and other match lengths | At most 2% smaller, for 4 to 40 times the CPU time. Python source gains 8 to 11% | No |
| Level 3 to 9 for records and results | 3% of the record, and nothing of a result | No |
| A result's text compressed without its other fields | 42 bytes, because the benchmark's outputs are hexadecimal | No |
| One zstd frame for a commit's prompts | 580 bytes at 25 prompts, or 3.5 KB per call. Python source gains only 130 bytes | Not built |
| Rows of one page for the log, and one row of `stored_keys` per commit | Calculated: 1.6 KB | Not built: both change how a lost page is detected, and 32 KB would still miss |

The shared frame is the largest saving, and it mostly measures the benchmark, whose prompts all draw on one vocabulary of 6,000 words. To read or archive one prompt,
the scheduler would fetch and decompress its whole commit. With everything in this table a call would take about 28 KB.
The benchmark's text is also hard to compress: with Python source as the prompts, the sum above would be about 27 KB as it is.

## The disk

The earlier finding that this disk slows down after 7 GB was incomplete. **It is slow only for blocks that have not been written before.**
`dd oflag=direct` overwrote one file of 1 GB 20 times at 1.3 to 2.1 GB/s. New files took 7 GB at 1.6 to 2.5 GB/s, and the next 3 GB at about 500 MB/s.
A small WAL is recycled within seconds, so it should leave only the tables' 300 MB/s of new blocks. These are single runs:

| `max_wal_size` | Other settings | Measured, s | Kept up for, s, from the start of the warm-up | Calls/s | p99, s | KB per call |
|---|---|---|---|---|---|---|
| 4 GB | | 25; 55 | 17; 23 | 15,301; 18,273 | 3.1; 2.8 | 31.9; 33.9 |
| 1 GB | | 35 | 32 | 16,574 | 3.8 | 40.0 |
| 512 MB | `wal_keep_size` of 128 MB | 35 | 46 | 19,418 | 1.2 | 48.1 |
| 512 MB | That, and `shared_buffers` of 32 MB | 65 | 23 | 17,444 | 5.0 | 36.8 |

A small WAL only postpones the overload, and its checkpoints cost up to half as many bytes again, so the default stays.

## What stands in the way

The load needs 680 MB/s, and this disk sustains 420 to 600. While it is behind, 30 to 40 backends wait for the WAL's write or for a standby, and fewer than 2 compute.
Bare prompts and outputs would need 415 MB/s. Either the members get a disk each, as they must in production, or prompts are written once per member,
which needs the [second replication protocol](store-writes.md#the-remaining-double-write).
