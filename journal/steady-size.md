# A store of steady size

## Problem

With `retention_s`, each program left a tombstone and each inferred call an index row, about 0.15 KB per call for ever.
A resize suspended all retention and all backups, and it can stay open for hours.

## Generated IDs

Stock clients choose no ID, but they can read the generated one from a response and submit it again, and P1 then applies.

| Option | Verdict |
|---|---|
| Drop the rows of generated IDs | Built first. In the fleet simulation, such a repeat ran again within three seeds |
| Put a time into the ID, and reject old ones | P1 would depend on clocks, and a proxy's resend must derive the same ID on every gateway |
| Never admit a generated ID that a client sends | Chosen. An unknown one gets 410, which needs no row. It also covers the programs of earlier releases |

Only a gateway's or a proxy's resend can still admit such an ID, so the rows outlast the deletion by one more `retention_s`.
They also wait for the purge of the log, because a backup finds deleted text by its tombstone.

A tombstone of an earlier release stays. It has only digests, so nothing says whether a client chose those IDs.

The session's ID names its first program, so a later program of the session can get the ID of an expired one.
Keeping those tombstones would have grown the store with every session, and protected no call.

## Measurements

`python -m journal.experiments.store_size DIR STORE` sends 200 calls/s with sessions and a retention of 10 s, here for 120,000 calls. In the
second half, both stores had 700 to 1,500 rows of programs and 10,000 to 23,000 index rows, as the purges of the log came and went. The SQLite file
stayed at 96 MB for the last 180 s. PostgreSQL's tables without the log were at 39.9 MB, and grew by 1 MB in the last 120 s, less in each minute.

At 9da663a8, PostgreSQL ran for 1,200 s and 227,000 calls. Its tables without the log had 29.3 MB after a third of the run, 38.0 MB after two thirds, and 38.6 MB at its end.
With the log, the size moved between 35 and 101 MB. Programs stayed below 1,100 rows and the index below 19,000. In a run of 600 s, the SQLite file stayed at 59.4 MB for the last 180 s.

## Retention during a resize

Only rows of reassigned slots are skipped. `ReadExpired` returns the oldest rows, so skipped ones would hide all others. They
are written again instead, which restarts their period as their import would.

A wrong guess was that the target can delete whatever it has imported. A request moves a program without purging its source,
and a backup then held the text of a program that already got 410. A target now deletes a program only after the source has reported it absent. A deletion carries out that
purge first, and so does every sweep.

## Backups during a resize

A program is purged from its source after its import, so copies are complete if each source precedes its targets.

| Evidence for that order | Verdict |
|---|---|
| The times of the copies | They come from different machines |
| Purge nothing until the resize ends | The sweep needs the purge as its record of progress, and deleted text would stay |
| A new map version between an import and its purge | Gateways sweep a stalled resize, and publish no maps |
| The source logs the target's commit number of each purged import | Chosen. It is exact, and costs one record per target shard |

Such an order exists only without cycles, so a plan now moves slots within each cell first. That also moves fewer programs between stores.
`tests/store/test_backup_plan.py` copies the cells of a model at random times, and looks for each program in every accepted set.
