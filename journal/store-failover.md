# Failover of the replicated store

The problem: stock Patroni takes 20 to 24 s to replace a lost primary, because its lease cannot be
shorter than 20 s, and it promotes a member that was restored from an old disk. Both come from the
same design: the lease is what keeps two primaries apart, and a member's own disk is believed.

## Options

| Option | Verdict |
|---|---|
| Patroni's quorum mode, with `nofailover` set until a member has caught up | Not built. It would fix the old disk but keep the 20 s. Its safety also rests on etcd's `/sync` key, so an old etcd disk would be a second hazard |
| Delete the leader key early and let Patroni race | Not built. By Patroni's source, the old primary keeps its other standby until that one's next cycle, and those two can acknowledge commits that the winner lacks |
| Fence in `pre_promote`, then move the leader key early | Chosen |

With quorum commit a primary is harmless once no standby follows it. The promotion hook therefore
waits until a peer has switched its upstream to the candidate and reports a position that is not
ahead. No clock is involved, so the key can move as early as we like: after 2 s without a primary.
Patroni still does the starting, following, cloning and rewinding, and etcd still picks one of
several candidates. Every member is tagged `nofailover`, so Patroni never races.

etcd always starts on an empty directory, and joins under a new identity or founds a new cluster with
both peers. That removes its old and empty disks as cases, and its fsync as a cause of false
failovers. The price is the same as that of the election rule: with one member down, a restart of a
second one stops the store until all three are back. Nothing can tell that restart from an old disk.

## Results

`python -m journal.experiments.store_faults DIR 3`, longest commit stall with one light client:

| Step | Primary killed | Primary paused |
|---|---|---|
| Fence and early key move (single runs) | 4.5 s | 4.4 s |
| Plus: create the replication slots in the hook | 2.6 s | 2.8 s |
| Plus: admit standbys by name, see below (three runs) | 2.6 to 2.8 s | 2.8 to 3.0 s |

Patroni creates slots two cycles after a promotion, and no standby could stream until then. With
each member in its own network namespace and the primary's link cut, the stall was 2.7 to 3.0 s
(four cuts); for a standby it was under 0.1 s. The primary also hands etcd's leadership to a peer,
so that no Raft election precedes a failover. I did not measure that by itself.

## What went wrong

- **A diverged standby acknowledges commits that it does not have.** I assumed that a constant
  `ANY 1 (a, b, c)` was safe. A log showed a former primary, not yet rewound, being accepted as a
  quorum standby: it reports the end of its own WAL as flushed, and the new primary compares only
  LSNs. With the constant list, `test_paused_primary_is_replaced_and_acknowledges_nothing_while_diverged`
  gets an acknowledgement for a commit that is on the primary alone. Now the list is empty at a
  promotion, and a standby is added once it is on the new timeline.
- **Timeline numbers are not unique.** A member that promotes and is cut off at once, and the one
  that replaces it, both create the next number. Found by reasoning, not in a run. A member records
  its position before it promotes, and is ranked by that until a peer has its timeline.
- **A diverged member cannot start** once it has fetched the next timeline's history file. When the
  new primary then restarted, the election waited for this member for ever. Such history files are
  now removed before a start.
- **pg_rewind hung** on a source that had lost power, and once killed left a directory that never
  started, which blocked the election too. `plas chaos` found this on separate machines. Connections
  now have keepalives, and an unfinished rewind counts as an empty disk.
- **A finished rewind blocked the election as well.** The data is consistent only after replaying WAL
  that the source wrote during the copy. In one run of `primary-kill-twice` the source died 0.15 s after
  pg_rewind had ended, and Patroni dropped its slots when it returned. The rewound member could neither start
  nor count as empty, and the store stayed down. It now counts as empty until it first accepts a connection.
  Its test times out on the old code. Twelve further `primary-kill-twice` stalled 11.6 s at most.
- **A restarted etcd sponsor served an old join request again** and removed the running primary's
  etcd, which made the stall 11 s. A request is now withdrawn once it is served.
- **A primary with a full disk kept running** and failed every commit. It now stops if both peers
  can take over.

Removing the caught-up condition from the election makes
`test_old_disk_is_not_promoted_while_the_primary_is_down` promote the old disk, as stock Patroni does.

Twenty-two rounds of twelve overlapping kills and pauses each (`store_faults DIR N random`), on
successive versions, lost no commit and ended with three members that had caught up. One further
round timed out because an unrelated import error kept the members from restarting; its seed passed
on a clean checkout.

## A replica with an empty disk

One `replica-empty-disk` fault of `plas chaos` stalled the probes for 2.1 s on a busy machine. **That size was not
reproduced:** 25 further faults without the change below stalled them for at most 0.93 s.

On tmpfs, five faults stalled nothing (0.27 s, against 0.28 without a fault), which rules out the list of synchronous
standbys. On the disk, samples of process states put the stall at the end of `pg_basebackup`, not at its
checkpoint. It flushes its whole copy at once, 700 MB in one case, and the other members' WAL flushes queue behind that,
because all three share the disk. A busier disk or a larger database should lengthen this.

The supervisor now starts the copy's writeback every 0.1 s. It uses `posix_fadvise`, because an `fsync` could consume a write
error that `pg_basebackup` must see. The versions alternated from fault to fault, in one run per row of
`plas chaos --store postgres --time-scale 8 --warmup-s 200 --seed 1 --fault-count 12 --faults replica-empty-disk`.
Adding `replica-full-disk` puts each member on a loop device.

| Disk | Change | Stalls without, s | Stalls with, s |
|---|---|---|---|
| Shared | Writeback | 0.81, 0.65, 0.93, 0.63, 0.77, 0.82 | 0.50, 0.44, 0.45, 0.43, 0.44, 0.52 |
| Loop devices | Writeback, which reaches only the page cache of the image | 0.54, 0.70, 0.66 | 0.83, 0.85, 0.67 |
| Loop devices | Writeback and an `fsync` of the directory (kept) | 0.50, 0.69, 0.66 | 0.57, 0.55, 0.55 |

`--max-rate` was not tried: it lengthens the time without redundancy, and leaves the final flush.

## Left as it is

A crashed primary is slow to rejoin, and until then the store cannot lose another member without a
stall. From Patroni's logs of `plas chaos --faults primary-restart`, with the whole cluster on 3 cores and one disk:

| Seconds | Light load, 0.2 GB of WAL (one rejoin) | Around the peak, 1 to 2 GB (three) |
|---|---|---|
| Start of the supervisor, etcd and Patroni | 5 | 4 to 5 |
| Crash recovery, which `pg_rewind` requires | 1.5 | 3 to 6 |
| `pg_rewind` | 2 | 7 to 14 |
| Start of PostgreSQL and replay | 3 | 3 to 7 |
| Until healthy, over all 3 and 5 faults | 13 to 14 | 20 to 35 |

In PostgreSQL 18, `pg_rewind` copies every file that is not a relation in full, so all of `pg_wal`. A
lower `max_wal_size` should shorten three of the steps, at the price of more checkpoints; it was not tried.
Counting the member before it has caught up would break the election rule.

## Events in 0.5.0

The manual merges these rows.

| Event | What happens |
|---|---|
| A standby is lost or slow, or the link between two members is cut | Commits continue |
| The primary is lost, paused or cut off for 2 s, its disk is full, or its WAL reaches no standby for 5 s | A standby takes over |
| PostgreSQL crashes, or one of its backends does | It restarts as a standby; after a primary's crash, an election follows |
| While one member is down, another one's PostgreSQL or etcd crashes, its disk is full for a while, or it restarts after SIGTERM | Commits resume. SIGTERM can take 20 s longer. For a crash of the primary's PostgreSQL, the first member must have been gone for 2 s, or for 15 s if it went silent |
| While one member is down, another one is killed, loses power or crashes during its promotion, or is stopped with a full disk | Commits stop until all three run |
| The primary reads a damaged page, or cannot read a file | A standby takes over. The member keeps its data until then, and copies the new primary's |
| That happens while another member is empty | The primary sends its remaining WAL to the standby, which takes over. Once the empty member has caught up, the damaged one copies the data too, which needs free space for a second database |
| A member finds zeroed data | It copies the primary's data; a primary first lets a standby take over |
| For 3 s, the primary's flushes take over 0.25 s and five times as long as on both standbys | A standby takes over, unless its own disk is slow too |
| A member returns with an old or empty disk, or as a new machine under the same `host` | It catches up, or copies the primary's data |
| A second member is lost or restarts before the first has caught up | Commits stop until all three run |
| A member cannot start because of a damaged `pg_control`, checkpoint record or page | It counts as empty, and copies the primary's data |
| A member cannot start for another reason, and the election needs all three | Commits stop until you repair it or empty its directory |
| Two disks are old, empty or damaged at once | Acknowledged commits can be lost |

| Scan | Runs at each start of PostgreSQL, and | A promotion |
|---|---|---|
| `pg_xact` | Every 10 s, and before a promotion | Goes to another member, which first receives the damaged one's WAL |
| The last 1 MiB of each table, index and catalog | Every minute | Waits up to 5 s for the scan at the start |
| All of their pages | Every hour, with a fifth of the disk's time | Likewise |
