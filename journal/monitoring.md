# Health, metrics and the dashboard

## The problem

With the only engine host frozen or the store dead, everything reported a healthy fleet. A shard keeps
the last host that it knows, because it cannot tell that host's failure from its own isolation, and it
answered `GetStats` without the store. The dashboard kept its history in the page, and showed counters
that restart at a takeover.

## What can serve now

An engine counts if its host was heard within 1 s, and the store has answered the scheduler's heartbeat
and any commit in flight within 2 s. Sending the statistics through a commit would prove the store too,
but a shard with a dead store would then say nothing, just when the cause matters. The heartbeat is
needed because an idle shard commits nothing.

`/health` answers another question: is another gateway better than this one? All gateways share a bad
shard, so it fails only when this gateway reaches no owner.

## Where history lives

| Location | Reload | Scheduler killed | Cost |
|---|---|---|---|
| The page | Lost | Kept | None |
| Each shard | Kept | Lost, with the event that matters most | None |
| The store | Kept | Kept | Writes, a schema, and no record of a store outage |
| Each gateway (chosen) | Kept | Kept | One request per shard every 3 s |

Events are differences between samples. Epochs and host incarnations reveal a restart that falls between
two samples. Above 32 shards a gateway samples other cells only while a dashboard is in use. Prometheus
is the place for longer history.

With 400 engines and 40,000 live programs, the first overview took 109 to 195 ms, mostly in the schedulers'
passes over the programs. Counting tenants in C, and estimating slowdowns from 1,000 live programs per shard,
brought it to 51 to 79 ms (five requests each, on a shared machine). `/v1/cluster` takes 12 to 21 ms,
`/v1/usage` 12 to 24 ms and `/metrics` 33 to 50 ms.

## Smaller decisions

- A retry is not a program. A shard remembers the hashes of the last 50,000 rejected programs, which also
  gives an admitted program its number of rejections and the time that they took.
- Stock clients finish no program, so the slowdown window includes live programs without an open call.
  The cumulative histogram can count a program only once, when it ends or leaves memory.
- A call stores its elapsed time. What the measured phases leave of it is shown as earlier attempts and
  commits, so no new failure path can make time vanish. With parallel calls, each instant goes to the
  most advanced phase, and the phases add up to the elapsed time.
- Cache occupancy is always 100% under LRU, so the dashboard shows the hit rate instead.
- Tenants are client input without keys, so they label no metric. The dashboard's table is bounded.
- A 90th percentile of commit latency cannot see a stall, which is a single commit. The alert uses the
  mean.
- `/v1/usage` answers 503 rather than a partial sum, and repeats its query if the set of shards changed
  meanwhile.
- A recording is read from the schedulers while it runs, not from the store, whose retention and deletions
  would bias it. Shards buffer calls only while a recorder polls.

## How faithful a recording is

`swing` (4 engines, seed 5, 900 s) was replayed at time scale 60 and recorded, once per API:

| | Programs | Calls | Service | Client delays | `plas plan --slowdown 2` |
|---|---|---|---|---|---|
| The replayed file | 613 | 10,259 | 1,246 s | 39,942 s | 3 engines |
| Recorded from the native API | 613 | 10,259 | 1,248 s | 46,786 s | 3 |
| Recorded from chat with `--no-finish` | 613 | 10,259 | 1,248 s | 49,410 s | 2 |

A shard sees a client's delay plus the round trip from result to next submission. The excess is 11 to 15 ms of
wall time per call, which the time scale multiplied by 60, enough to change one plan. Record at real speed.

## Reloading

SIGHUP also arrives when a terminal closes, and must not leave a cluster running unseen, so `plas up` stops
once its terminal is gone. An empty file is valid TOML and would turn authentication off, so a reload may
not remove the last API key. Keys such as `tls` keep their old values in the generated file too; otherwise
one restarted process would differ from the others.
