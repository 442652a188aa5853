# Commits on a saturated primary

## The problem

In a cell of 12 schedulers, the PostgreSQL primary used 1.9 cores at any load, because each scheduler commits on a timer.
Its machine got only 2.4 cores, and a commit took 106 ms, against 5.7 ms on a healthy one. Slow commits put more of them in flight.
Each further one polls for its predecessor, and can need a new connection, whose first statements cost about 25 ms of CPU.

## Options

Twelve synthetic schedulers, each with 180 changes a second and an interval of 12 ms, used a primary on one core with a synchronous
standby. A loop in `check_fleet` lowered its capacity to about 300 commits/s. The figures are a change's wait for its commit, in
single runs of 10 to 12 s on a busy machine.

| Variant | Saturated from the start: p50, p99 in ms | Lighter loop, after a quiet start |
|---|---|---|
| Six in flight (before) | 269 and 322; 10,083 and 3,876 | 261; 1,949 |
| Six in flight, and an interval of 1.5, 3 or 6 times the excess delay | 117, 132, 110; 2,584 to 4,966 | |
| Always two in flight | 89; 195 | |
| Always one | 58; 139 | 56; 126 |
| While congested, one and an interval of 3 times the excess delay | | 44 and 47; 130 and 234 |
| While congested, two and that interval (kept) | | 42 and 40; 177 and 113 |

Spacing alone was a wrong guess: it left tails of seconds. A fixed limit would lose the throughput that
[six in flight](commit-pipeline.md) gain over a slow network.

The excess delay is the median of 7 commits, less twice the shortest commit of the last minutes and 3 ms. A distant store is therefore
not congested. The interval is at most 60 ms, and ends once a commit would have 16 results or 1 MiB, so a scheduler with large batches
keeps its pipeline. A scheduler with under 200 messages a second never backs off.

## Cost

Delays that have another cause look the same. Simultaneous pairs of `plas bench` at a load average of 40 to 60 on 32 cores, added latency in ms:

| Store and rate | p50 before, after | p99 before, after |
|---|---|---|
| SQLite, 1,000 calls/s | 31.8, 33.4 and 24.5, 24.5 | 80, 87 and 66, 68 |
| PostgreSQL, 400 calls/s | 18.0, 20.0 and 12.1, 12.2 | 55, 67 and 26, 28 |

## Not changed

A commit of two changes costs the primary about 1.3 ms, heartbeats included. `pg_stat_statements` shows no dominant part: 0.17 ms for the log's
row, 0.14 for `check_writable`, 0.13 for the call index, 0.09 for the archive, and under 0.05 for each other statement.
