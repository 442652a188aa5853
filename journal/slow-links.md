# Gateways and engine hosts with a slow link

## Problem

With 150 ms of delay and 10% loss on one of two gateways or engine hosts, heartbeats still arrive, so nothing
failed over, and half of the calls set the fleet's p99. Only a slow scheduler lost its work.

## Decision: the scheduler's rule, for all three roles

A scheduler stamps its announcements, and each ping echoes the last stamp plus the time for which the peer held it.
That gives four round trips a second with no further message and no comparison of clocks. The rule for slow
schedulers then applies within each role: above 100 ms, and 8 times the fastest. The minimum of eight samples ignores
stalls, and one fast sample ends the state. A remaining gateway whose event loop lags by 20 ms ends it too.

| Node | Reaction |
|---|---|
| Engine host | Calls take the other engines while one has cache, a slot, and steps within `slowdown_target`. Otherwise placement is unchanged, and promotion always is |
| Gateway | It closes the connection under a request with `X-Plas-Shed: 1`, and asks its SDK clients to move. A request without the header is served, so no verdict fails a call |

## Options that were not built

| Option | Reason |
|---|---|
| Adding the delay to an engine's step estimate | A cached context outweighs one call's delay, so running programs would stay |
| Status 503 from `/health` | Open-source nginx has no active checks, and a nearby gateway outside the balancer would make all of its gateways unhealthy |
| Shedding with a status | nginx passes the last gateway's status on. Intercepting 502 would also repeat failed calls |
| Latency probes in the SDK | They cost pings to every gateway, and do nothing for stock clients |

## Results

`python journal/experiments/slow_links.py TARGET --programs N`: single runs on a shared 32-core VM, with calls that
take about 55 ms. The p99 is of the calls that start 10 to 30 s into the fault. Without a fault it is 60 to 190 ms.

| Target | Calls/s | p99 before, ms | p99 after, ms |
|---|---|---|---|
| `gateway` (SDK) | 700 | 623 | 82 |
| `gateway` (SDK) | 85 | 57, after 15 s | 72, after 5 s |
| `nginx` | 85 | 806 | 72 |
| `engine` | 700 | 454 | 92 |
| `engine` | 85 | 491 | 70 |
| `all-engines` | 700 | Not run | 633; the measured host keeps its load |

In every run the p99 was back by the second window of 5 s, and the node had its former CPU time by the second window after
the repair. The earlier SDK left a lossy gateway only by chance, after 0.5 s of silence, and never returned. At 700 calls/s
the experiment's own HTTP client saturates, so that run of `nginx` says nothing.

## Limits

Loss without delay is not detected, nor is a slow link between a client and its gateway only. A cell's only gateway has
nothing to be compared with. Calls that are running stay where they are.
