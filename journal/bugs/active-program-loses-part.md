# An active program's part in another model expired

**Found by** a model, reviewing 0.4.0 before its release.

**Symptom.** A program called one model, then only another one for over `retention_s`. Its further calls to the first
model got 410, although the program was active.

**Cause.** Each part counted its own idle time. Only [a retired model's part](rollback-finds-expired-part.md) was
renewed.

**Fix.** A gateway that submits a named program's call renews its parts in all other models: at once, then once per
interval (`retention_s`/4, at most 20 minutes) until the calling part has had no new or open call for an interval. A
client's wait makes a gateway look for an open call too. Each shard has its own queue of renewals, which survives its
outage. A renewal rewrites a dormant part's row, and ignores an absent, finished or deleted part. This replaces the scan
for retired parts. The renewal on the route through a retired model remains, because it survives a gateway's crash.
A model then found that parts expired during another model's outage. So a submission also counts while it is unanswered, or
if it gets 429.

**Open.** A gateway has this state only in memory, for 100,000 parts and 20,000 queued requests per shard. If it stops
or exceeds them, other parts count from their last renewal, until the program's next call or wait. A complete fix needs
the schedulers to ask every other model before an expiry. Cells have no such connections, and that was not attempted.

**Cost.** None with one model or without retention. Otherwise one request per active program, model, gateway and
interval, with at most 4 in flight per gateway and shard. A part can be retained for one interval longer, or for the
outage of the shard that its program last called.

**Test.** tests/models/test_part_retention.py (its restart is expected to fail), tests/gateway/test_part_renewer.py and
tests/scheduler/test_part_renewal.py.
