# Dashboard figures that are right or marked

**Problem.** Models that tested 0.4.0 in a browser found five wrong figures shown as whole. After an 8 s pause of an owner, a
tenant's admissions fell from 152 to 25. A program that was rejected 14 times before a resize showed none. A promoted
call's 450 s in an engine's queue showed as "earlier attempts". The header was green while `plas status` failed. A session
in two models showed 6 of its 11 calls, which one owner per program has since removed.

**Windows.** Each panel had its own test for missing data, or none.

| Option | Outcome |
|---|---|
| Log the statistics | Not built. Rejections would cost commits in an overload, and the intervals do not divide by slot |
| Keep every window in the gateways, as for rejections | Not built. A restarted gateway would still need a mark |
| Each shard reports `history_s`, the time since its last takeover or resize | Chosen. `lacks_history(shards, window_s)` marks every panel, and a new gateway gives the same answer |

The cost is caution: a takeover of an idle shard marks its slowdowns and new timelines for 5 minutes.

**Health.** The page had a copy of a part of the checks of `plas status`. Both now call `runtime/health.py` on the reply of
`/v1/cluster`.

**A call's phases.** The remainder of the elapsed time was shown as recovery, and so collected whatever was not measured: the
waits of aborted attempts, and all phases before a takeover. An open call now sums its past phases, relative to its
admission, so that a change of clocks needs no correction. Logging them for every call raised the log from 577 to 616 bytes per
call in the shard's test harness (1,000 calls without waits). They are therefore logged only from a total of 0.5 s on,
which gives 580 bytes.

**Rejections.** A move of an absent program carries its rejections, and the resize lists the latest 2,000 rejected programs
of each shard. A list of all 50,000 would delay the resize that ends the overload.

**Shared engines.** Three figures were wrong. An engine's row had only its primary shard's calls. Utilization was limited to 1 per
shard, although a shard can exceed its fraction, and was weighted by the current fractions: shards now report their mean
service and capacity. A hung host's engines could count as missing in its cell and as unresponsive in another.

## What the dashboard counts in 0.5.0

An engine's speed is relative to the median of its model's engines, and it is `slow` below 50%. A real server's speed is measured, and does not fall
with its load as its tokens per second do. Its errors are the attempts that it failed or lost in the last 5 minutes, also if a retry succeeded.

Select a program, or look up its ID, to see where its time went, in all of its models. A call's row has the sum of each phase over all
of its attempts, also across takeovers and resizes. A resize moves the rejections of each shard's last 2,000 rejected programs.
A timeline is partial if it omits an outage of over 30 s, or can lack earlier rejections: those of a program
that its shard first sees within 5 minutes after a takeover or resize.

An engine counts once, in its primary shard, and its row has the calls of all shards. A program counts as
live in each of its models. Its admission and slowdown count in the model of its first call.
