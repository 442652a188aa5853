# Copies, backups and upgrades

Release 0.2.0 trusted three things that a copy, a resize or an upgrade makes false: the addresses in a store, the cells
in the configuration, and that whoever opens a store may migrate it. The figures are from one machine.

## A copy joined its original

A restored copy returned 20 results that were newer than its backup, and deleted 20 of the original's 40 programs. It
keeps the `secret`, because the members' passwords and the stored MACs derive from it. Its slot map and its `schedulers`
rows named the original's nodes, and gateways prefer the highest epoch.

| Option | Verdict |
|---|---|
| A new secret at each restore | Not built: it locks the copy out of its own PostgreSQL |
| A fleet ID in the store, which a restore changes | Not built: `pg_dump` and `cp` do not change it, and the released restore procedure would need a new option |
| The store's address as the identity | Not built: two machines both have `127.0.0.1:7000`, and moving a store would restart the fleet |
| Trust no stored address | Chosen. A scheduler gives the map that it finds at its start the configured addresses, and announces a peer only after it has seen its heartbeat count change |
| `fleet_id` in the handshake | Chosen as well, against mistakes in the configuration. `plas restore` sets it for a cluster |

The fourth option alone isolates a copy that was made without `plas restore`: the original keeps 40 of 40 results, and
the copy returns none of the newer ones. It also ended the handshakes with another cell's scheduler after a restart of
`plas up` (0 in 10 restarts), which had the same cause.

A cell that the configuration omits keeps its stored addresses only if the map names one of this cell's configured
schedulers. Dropping them always would cut off an added cell whenever a scheduler restarts with its old file.

Two fleets can still be given one PostgreSQL URL. Each session's `application_name` carries a digest of the secret and
`fleet_id`, and a scheduler does not start beside another digest. This does not protect a fleet that is stopped.

## A migration stopped a running cell

Released nodes take no lock that a new one could wait for, so the guard observes what they do anyway.

| Sign of life | Finds | Misses |
|---|---|---|
| Sessions in `pg_stat_activity` | Not used: they name no cell, and outlive a lost machine by the TCP keepalive time | |
| Heartbeat counts in the old schema | Unlisted schedulers on PostgreSQL | A paused one |
| The handshake of each configured scheduler and member | Also a paused one, which accepts and stays silent | Unlisted ones |
| Handshakes that arrive at the new scheduler's address | Gateways and engine hosts | Those that do not know this address |

Stored addresses are not probed, or a rehearsal on a copy would wait for the original to stop. The SQLite server used
to migrate at its own start, when it can see no gateway. It now migrates at a scheduler's first request, so one guard
covers both back ends, and an upgraded store process alone can be downgraded again. An upgrade costs 3 s more: a 0.1.0
cell on SQLite served again 4.0 s after the new processes started, and one on three members after 9.0 s. A scheduler that is both paused and unlisted is
missed. The schema check of each write then stops it.

## Backups

A resize first changes the configuration, so a backup skipped a retiring cell that still had 24 of 40 results. It now
starts with any cell, and copies the cells that the latest copied map names. A copy without a resize in its map has
all programs of its slots. Equal map versions are therefore not needed, and would fail during a change of a model's
alias: each cell must only have the same slots in its own map as in the latest one.

Cells on several machines are backed up separately, so no command can compare their maps. The restore detects the
harmful case instead. A resize ends only after every shard has stored one of its maps. A store that gains slots from a
resize that it never saw is older than the fleet, and stops as after a lost commit.

Erasing what deleted programs refer to missed a prompt whose call and deletion shared a commit, because nothing refers
to it. Logging a reference would not help the logs of released versions. In a commit that touches a removed program,
the backup now keeps only what the remaining entries refer to. The only other unreferenced text is that of a call
which was admitted and cancelled in the commit that evicts its program, and no engine ever gets it. A second leak was
found by reading: SQLite trims a commit's record before its prompts, so the backup now drops all discarded commits.

## The log of a removed shard

Nobody advanced its `log_start`. In PostgreSQL that pinned the segments that it shares with a remaining shard: 51,920
KiB against 16,592 KiB for a control shard, 1,350 s after a shrink from 9 shards to 2. In both back ends its text stayed
forever. The store now discards the log when it holds a map without the shard, which also repairs data of 0.2.0, and
every scheduler's heartbeats trim it. The same run now ends with 22,848 KiB against 18,384 KiB.

## `plas status` as the gate of a rolling restart

| Option for missing engines | Verdict |
|---|---|
| A count in the configuration | Not built: autoscalers would have to edit it |
| The shard remembers its engines | Not built: a takeover forgets them, and rebalancing looks like a loss |
| Each host states its engine count in its pings, and 0 once it drains | Chosen: every scheduler hears every host |

A restart of the only scheduler cleared the alert for a dead host, so each shard now logs the lost hosts. Logging all
hosts was rejected: a fleet that restarts with fewer would report the others. A host that is lost while every scheduler
is down is therefore forgotten, and any lost host is after 30 minutes.

Schedulers read the store's status every 5 s, so the command could still count a member that had just been stopped. They
now read it every second, and the command waits for a reading that began after its own start.

In six restarts of members, each gated on the command, its first answer was 1 every time and 0 after 2.1 to 4.0 s. All
340 sequential chat calls got 200, and the longest took 2.9 s.
