# Zeroed data in PostgreSQL

**Problem.** One zeroed page of `pg_xact` on a standby lost about 50 of 700 programs on all members after that standby's promotion, with
no error. `stored_keys` cannot reveal that, because its rows belong to the same transactions. A program whose rows were lost on a reused
page also blocked every resize, and could not be deleted if its own row was among them.

## Which files can be zeroed silently

| File | Effect of zeros | Treatment |
|---|---|---|
| `pg_xact` | Commits become aborts | Compared with a peer |
| Tables and TOAST | Rows vanish, and the page is reused | Scanned, as before |
| Catalogs, indexes | A partition or a column can vanish; VACUUM reuses an index page | Now scanned too |
| `pg_multixact` | None: the schema has no foreign keys, so only locks share a row, never an update | None |
| `pg_subtrans`, free space and visibility maps | None: cleared at a start, or zeros are the safe value | None |
| WAL | It ends early | The election already distrusts a restarted member's position |
| `pg_control`, relation maps, slots, two-phase state | They have a CRC | None |

These verdicts come from reading how PostgreSQL uses each file. The first three rows have tests.

## The commit log

| Option | Result |
|---|---|
| A complete sector of zeros is damage | Needs no peer, but misses the newest sector. It also misses a sector to which replay has added a later commit, and would condemn all members forever once damage has spread |
| Compare the files of two members | They differ legitimately, since each member writes them at its own checkpoints |
| Ask a peer for the status of each transaction that has ended here without a commit | Chosen. It is exact, and only crashes and rollbacks leave suspects |

Before the last checkpoint the file is authoritative; after it, `pg_xact_status` is. A table page can be made invalid, so that a damaged
primary fails loudly. A status cannot, so this damage rules out a promotion. The member can still have the most WAL. Its peers then
stream from it, tie with it, and win. The first version deadlocked there, because the peers' replication slots were only created after a promotion.

The first version took `next_xid` of `pg_control` as the end of the written statuses after a shutdown checkpoint. A standby's replay advances that field
without writing any. So a former primary found its own later commits "lost", and copied the whole database, 30 to 40 s after its restart. Only
[slow rollouts under load](kubernetes.md) showed it. Until its next restartpoint, such a standby now confirms the file's zeros with `pg_xact_status`, and
so misses zeros under a page that it has cached. The exact bound is only in the WAL record, which would take a `pg_waldump` that can fail.

Patching the file with the peer's answer would avoid a copy, but hint bits can already have spread the wrong status to the tables.

**Cost.** Each promotion waits for one scan, which starts at the supervisor's next tick and reads one byte per four transactions.

## Can the reuse of a zeroed page be prevented?

Not entirely. An INSERT takes its page from the free space map or the file's end, and no SQL can choose or inspect that page first. Its WAL
record tells the standbys to empty theirs, even if the transaction aborts. Only a second copy of every value would survive, at twice the writes.
The window is narrower now: the scans repeat, and a separate one covers the ends of the files, so that it ends before a promotion in a store of any size.

## Programs with lost data

A copy must not turn a loss into an absence, or the call would run again. The markers need no new column: a dormant row with an empty
state, result ID 0, and a prompt in commit 0. A page that fails its checksum gets no marker, since its rows cannot be replaced, and it can be a repairable index page.
For the same reason a TOAST index is rebuilt before one of its values counts as lost.

A wrong guess was that a tombstone is just an upsert. On a reused page, the lost row's index entry leads to another program's row, so that row is
first moved by an update. And when the index page fills up, PostgreSQL rejects entries that point past the end of the reused page, which failed
every later commit there. Only a real zeroed page showed that; the tests' emptied tables did not. The index is now rebuilt at that error.

**Open.** The results of a program whose own row is lost stay on the disk, because nothing else names them.
