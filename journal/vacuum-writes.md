# Bytes and stalls at 20,000 calls a second on one machine

Release 0.4.0 wrote 41 KB per call, at an added p99 of 1,350 to 2,070 ms against 540 to 800 for 0.3.0. The targets were 25 KB and 200 ms.
**Both are missed.** [call-rate-limit](call-rate-limit.md) continues from here.

## Roofline

A call stores 3.1 KB of compressed prompt, 0.8 KB of result and 0.8 KB of record. PostgreSQL writes each to the WAL and to a table, on
three members: 28 KB before any header or index. The floor of 17 KB assumed one write of the log. 25 KB therefore needs one of the designs in
store-writes.md, which store prompts outside PostgreSQL's tables. Levels 3 to 9 of zstd shrink the benchmark's prompts by under 1%.

## Causes

- **Autovacuum ran on the log.** A TOAST table inherits its table's vacuum options only while it has none of its own, and schema 14 gave it one.
- **Vacuums of results came late.** One that finds a page still dirty costs no write. The log's vacuums and ANALYZE used up the cost limit.
- **Connections were reopened in each burst.** The pool took the most recent one and closed the others after 5 s. A new one authenticates in the scheduler's
  event loop, and compiles every procedure. In one run, closed backends had used 87 of the primary's 180 µs per call.

`python -m journal.experiments.store_load DIR` commits the full load without other roles. These are single runs of 30 or 40 s on a
shared machine with a load of 33 to 45, so only the bytes are reliable.

| Change | KB per call | Longest commit, ms |
|---|---|---|
| None | 38.5 | 300 |
| No ANALYZE | 38.4 | 281 |
| No ANALYZE, cost limit 1,000 | 43.5 | 440 |
| TOAST options restored | 36.9 | 461 |
| Those options, no ANALYZE, cost limit 400, in 30 s | 33.8 | 258 |
| Adopted: those options, no ANALYZE of results, cost limit 200 | 35.2 | 229 |
| No autovacuum, as a bound | 34.7 | 227 |
| `shared_buffers` of 1 GB | 38.2 | 815 |
| `bgwriter_flush_after = 0` | 31.2, with the rest still in the page cache | 5,081, at the checkpoint |

The limit stays low because the first vacuum after a checkpoint logs whole pages. The row with a limit of 1,000 shows the true cost before: the limit of 100 only deferred it.
Disabling the early vacuum would have looked as good in 75 s, and would have deferred the same writes to the freeze.

## The full command

`plas bench` with the options below, alternately on an otherwise idle 32-core EPYC virtual machine. Its host took up to 15 cores as steal time, and it
wrote 300 to 840 MB/s. Neither version carried the load there, so the runs show overload and not the target's latency.

```sh
plas bench --store postgres --rate 20000 --programs 40000 --engines 400 --schedulers 8 --gateways 6 --engine-hosts 5 --workers 5 --warmup-s 15 --duration-s 75
```

| Commit | Calls/s | p99, s | Longest, s | KB per call | Store, µs | Scheduler, µs | Schedulers' memory, GB |
|---|---|---|---|---|---|---|---|
| ebf8cea | 11,512; 11,634; 14,716 | 9.1; 6.2; 5.2 | 12; 9; 11 | 35.8; 36.0; 36.5 | 409; 268; 216 | 342; 354; 309 | 1.4; 1.4; 1.5 |
| 33638af4 | 11,319; 12,953; 14,977 | 11.1; 9.0; 7.0 | 71; 70; 9 | 35.5; 35.6; 35.2 | 250; 232; 210 | 574; 515; 371 | 3.5; 3.2; 1.5 |

The first two runs of the second row have a defect that 0.4.0 did not show: some calls waited for 70 s. Overloads of three and four schedulers on eight cores, one with a takeover, did not reproduce it.
Only those two runs had time in the policy's queue, and their gateways took more CPU too. [shard-cost](shard-cost.md) has the probable causes.

## Scheduler CPU

A native call makes about 325 Python function calls, against 269 in 0.4.0. About half of the new ones are the policy's, and no function has over 8% of the time.
Building a program's record takes 0.7 µs in a loop and about 4 µs in the scheduler, so the cost is mostly cache misses.

| Try | Result |
|---|---|
| Commit intervals of 3, 10 and 20 ms at 2,500 calls/s | 348, 351 and 323 µs per call; p99 of 182, 102 and 159 ms, in single runs |
| Positional arguments for records | 50 ns each; not kept |
| Fewer snapshots, which are 60% of the record's bytes | Not built: it saves about 2 KB per call, and lengthens a takeover's replay by half |
