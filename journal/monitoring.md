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
| Each gateway | Kept | Kept | One request per shard every 3 s. A gateway's restart erased the incident |
| Each gateway, and the page for what precedes that gateway's start (chosen) | Kept | Kept | The same. A page that is opened after the restart lacks the incident |

Events are differences between samples. Epochs and host incarnations reveal a restart that falls between
two samples. Above 32 shards a gateway samples other cells only while a dashboard is in use. Prometheus
is the place for longer history.

With 400 engines and 40,000 live programs, the first overview took 109 to 195 ms, mostly in the schedulers'
passes over the programs. Counting tenants in C, and estimating slowdowns from 1,000 live programs per shard,
brought it to 51 to 79 ms (five requests each, on a shared machine). `/v1/cluster` takes 12 to 21 ms,
`/v1/usage` 12 to 24 ms and `/metrics` 33 to 50 ms.

## What misled in 0.2.0

| Cause | Symptoms | Change |
|---|---|---|
| One cell stood for the fleet | Tiles and charts covered cell 0 | One function sums any group of shards: the fleet, a model or a cell. `/metrics` uses it too |
| Unknown was 0 | "Live programs 0" without a scheduler | A total is null, or a lower bound, and a chart has a gap |
| Each gateway guessed what should serve | Removed engines were missing for 30 minutes; half of the engines were dead under a green header | The schedulers' host registry decides, as for `plas status` |
| Every shard of the map had to serve | "7 of 8 shards unavailable" in a resize, which would also have paged | A shard that no program needs is `resizing` |
| Only programs that got through had a slowdown | A p99 of 3.9 where the true one exceeded 500 | Open programs count with their known waits, and unadmitted ones as infinite |
| Rejections had the 60 s window of service | No affected tenant after an overload | Shards keep them for 30 minutes, and a watched gateway keeps a former owner's |

An unadmitted program has no size and no time alone. Dividing its wait by a typical time would invent a
number, so it ranks above all others, as in the replay's report. `greedy-tenant` at load 1.0 on 12 engines
(time scale 15, one run) showed 2.1 and 2.0 at p50 for the two short groups and an infinite p99 after 3,000 s; the
replay, stopped at 3,300 s, reported 2.26 and infinity. A shard cannot see a wait inside an engine, only
the absence of reports, so the first 60 s of that wait do not count.

## Demand in a resize

A shard counted the unmeasured part of its 60 s window as its present engines, so that a takeover would not
shrink the fleet. New shards therefore asked for all of their engines: growing from 8 to 400 gave 360.

| Option | Result |
|---|---|
| Start each average at 0 | Reasoned only: the sum is exact while the fleet grows, but a removed shard takes its part away |
| Scale each shard's own average by its share of the slots | Reasoned only: a new shard extrapolates from seconds in which few calls have ended |
| Move demand with the slots (chosen) | The slot map carries the model's demand, and each shard adds the share that it gains |

The averages are in the policy's saved state, and a fleet's first measurement replaces the assumption. The
recompute of a moved program's context is excluded; its effect was not measured by itself.

`steady` at load 0.55 on 8 engines, at time scale 8, needed 7 engines before and after a scheduler was
killed. It needed 8 to 11 while growing to 2 cells, 8 shards and 400 engines, 9 or 10 afterwards, at most 13
while shrinking, and then 7 or 8 (one run). The excess is the minimum of one engine per shard, which now applies to a cell's
sum. Applied to each shard, it turned 4 into 11 during the growth.

## Following the production guide

With TLS, as an unprivileged user, nginx's default of 512 connections failed 45 of 300 concurrent calls, and
none with 65,536. That setting cannot be in a site's file, so the guide names it. nginx verifies one DNS name for
all upstream servers, so the gateways' certificates must share one.

The browser test of two models found that a server which answered late stayed in the first model's host, as
a missing engine, for good. `plas up` now replaces that host.

## Smaller decisions

- A retry is not a program. A shard remembers the hashes of the last 50,000 rejected programs, which also
  gives an admitted program its number of rejections and the time that they took.
- Stock clients finish no program, so the slowdown window includes live programs.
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
