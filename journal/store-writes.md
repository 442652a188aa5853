# Bytes per call and overlapping commits in PostgreSQL

On separate machines release 0.1.0 wrote 57 KB per call over three members, and its one replication stream limited the
rate. Every stored byte is written six times: to the WAL and to a table, on each member. The target was 25 KB.
**It is missed:** ten machines wrote 27 KB before prompts were archived, and 29 to 32 KB afterwards.

## Where the bytes go

`python journal/experiments/store_bytes.py DIR --rate 2500 --schedulers 1 --duration-s 290` runs one shard at its planned
rate against one server, with an eighth of the members' `max_wal_size`. These are single runs, in bytes per call.

| Value | Release 0.1.0, from store-log.md and throughput.md | Now | Change |
|---|---|---|---|
| Prompt | 6,300 before compression, which applied from 8 KiB | 3,115 | With PostgreSQL, gateways compress from 256 bytes. gateway-prompts.md measured a tenth more gateway CPU |
| Commit record | 1,350 | about 420 | zstd per commit, and the scheduler's deltas; not measured apart |
| Result | about 1,400 | 817 | zstd per result |

Compressing records and results costs the scheduler about 14 µs per call.

| With all three compressed | WAL writes | Table writes | Full pages in the WAL | Archived prompts | Times three |
|---|---|---|---|---|---|
| Records of 1,180 bytes | 7,219 | 7,017 | 1,184 | 11% | 43 KB |
| Records of 420 bytes, and results vacuumed while their pages are still dirty | 5,732 | 4,946 | 559 | 3% | 32 KB |

The two changes of the last row were not measured apart. Smaller records also keep more calls in the log, so fewer prompts
are archived.

## The remaining double write

Prompts are 6 x 3.1 = 19 KB of the total. Writing them once per member would save 9 to 10 KB, and would meet the target. None
of these designs was built:

| Design | Obstacle |
|---|---|
| Append-only files on each member, written by the scheduler to a quorum | A second replication protocol, with its own catch-up, election condition and backup. It cannot serve a user's own PostgreSQL |
| Text only in WAL messages, read back from the segment files | A base backup lacks the old segments, so a member that has caught up could lack acknowledged prompts |
| An unlogged table, rebuilt from WAL messages after a failover | The same, and a failover would first copy up to 1 GiB per shard |
| Keep the log's pages in shared buffers until they are truncated | Every checkpoint writes them, and extending a file writes zeros |

The first is the one to try next. It would also take the prompts out of the replication stream.

## Overlapping commits

PostgreSQL holds a transaction's row locks until a standby has answered, so a second batch of a shard could not start
earlier. A batch now commits asynchronously, and the same call then commits an empty WAL message synchronously. Other
sessions can see the batch before it is durable, but each one that a scheduler acts on ends in a synchronous commit too.

Batches travel on different connections. We guessed that overtaking would be rare, and sent such a batch again after its
predecessor's reply. That state sustains itself, because the next batch then overtakes in turn. On separate machines at
1,200 calls/s, over 2 s each:

| An early batch | Transactions per batch (2 is the least) | Batches per second |
|---|---|---|
| Is sent again | 4.2 | 163 |
| Polls in the server every millisecond | 2.2 | 250 |

Passing all binary values as one argument instead of nine arrays halved asyncpg's share of a profile. The client's CPU time
per commit of 15 calls did not change beyond the noise: 827 and 850 µs before, and 906 and 756 µs afterwards.
