# A retention clock

## Problem

`retention_s` must count only the time in which a client could have read a result. Up to 0.4.0, the store stamped rows
with its Unix time, and the shard moved the cutoff back by the outages that it knew of. Ten bugs came from an outage
that it did not know of, or from the three clocks involved: the store's, the scheduler's Unix time and its monotonic
time. Two were still open: an outage of all gateways, and a backward step of the clock before a restart.

## Design

Each shard has one counter, `RetentionClock.uptime_s`. A tick adds its monotonic duration, at most 1 s, if the store
answers heartbeats, a gateway is connected, and no commit has been pending throughout the tick. Each commit logs the
counter. A program has the counter of its last activity, and so has its row. An import takes the target's. Nothing
else measures retention, so an unknown kind of outage needs only one more condition in the tick.

An idle shard commits once a minute to log the counter. A takeover loses what was not logged, which only delays expiry.

## What failed

- **A threshold of 1 s for a stalled commit,** as in 0.4.0. It counts the first second of each store outage, and the
  tests of those outages failed by that second. The rule above counts at most one tick, and has no constant.
- **Counting a tick only if no commit is pending at its end.** Rejected on paper: a healthy shard would lose a share of
  its ticks, and a busy one all of them.
- **Starting the counter at the last commit's Unix time minus the logged outages,** which was the plan. A log that 0.4.0
  took over from 0.2.0 has an outage that starts in 1970, so the counter would start near 0, and no earlier row would ever
  expire. The counter starts at Unix time instead. The earlier outages stay in the log as a constant list, which the
  cutoff skips, so each old row keeps exactly its age.
- **Requiring a gateway of the cell.** A cell need not have one, and the gateways of other cells close an idle link after
  a minute, so its programs would never expire. With `retention_s`, a gateway now stays connected to the following cells,
  up to the first that has a gateway. That is one more link per gateway in an ordinary fleet.

## Cost

One float per commit and per logged program. A backup's age and a stopped fleet's downtime never count.
