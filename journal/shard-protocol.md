# The shard's protocol

## Problem

The five promises must hold whichever node fails, and the same code must serve 20,000 calls a second.
Each special path around the commit is a way to break a promise, so the aim was as few paths as possible.
These choices were made by reasoning; only those with numbers were measured.

## Decisions

**One rule for all output: it leaves after the next commit.** The options for fenced reads were a read
lease (depends on clocks), a separate epoch check (a second path, and a deposed PostgreSQL primary
passes it), and an empty commit. The empty commit won: under load it joins a commit that happens anyway.
Stream previews first bypassed the commit, but then a preview could overtake the acknowledgement of
its own call. The cost is that previews stall while the store is down.

**Reads travel inside the commit.** A separate read connection can reach an old primary while writes
reach the new one. Inside the batch, a read is fenced and sees the batch's writes, which also makes it
safe to drop a program from memory before its last write has been committed. The cost is one more commit
on a program's first call.

**Open calls and attempts live in the program's row.** With tables for calls and attempts, a call costs
seven row writes; this way it costs five, and a takeover reads one row per program and one summary per
final call. The cost is that a program with n pending calls rewrites O(n) bytes per commit, so
`pending_calls_per_program` is 1,024.

**Frames are numbered per host and shard, not per engine.** A gap starts a new generation with a
snapshot. That is the one recovery path for a lost frame, a reconnect and a takeover, so it is exercised
constantly, and there is no retransmission buffer. Heartbeats scale with hosts, not engines.

**An engine without a lease is suspended, not emptied.** The first idea was to drop its attempts. Then a
25 s store failover would rerun every running call. A suspended engine can be adopted at any later time.

**A link is keyed by the host's incarnation, not its name.** Keyed by name, a late `Hello` of a dead
process would displace its successor.

**Leases are counters, not expiry times.** An expiry time in the store runs out for every scheduler
during a store outage, and moves with the primary's clock. A counter is judged only by observers whose own
heartbeats succeed.

**SQLite has its own server process.** With the file shared by the schedulers, a scheduler that is paused
inside a transaction holds the write lock, and no other scheduler can take its shards.

**A cancelled call waits for its dependencies.** Finalizing it at once would give it a lower sequence
number than a dependency that is still running.

## What the fault simulation found

| Seeds that failed | Cause |
|---|---|
| 4 in the first 900 | Two hosts were lost in one tick, and a retry from the first was placed on the second |
| About 5% | The policy keyed engines by name. A restarted host adds its engines before the old ones are removed, so the removal dropped the new engine and calls queued for ever |

Neither gave a wrong answer: one crashed the scheduler and one stopped progress.

In the first run of 20,000 seeds, seed 8278 failed because the test was wrong: a deletion was committed, its
reply was lost, and the tombstone's missing total counted as an overcharge. The corrected test requires that the
deletion was requested, and still checks that program's results and reruns. A second model checked the change.

## Timeouts and limits in 0.5.0

Up to six commits are in flight, and each is repeated until its outcome is
known. A busy scheduler spaces their starts by their mean duration, within 2 to 12 ms, and further as it nears a whole core. One with real servers spaces them by 12 ms.
Each cycle handles at most 128 requests, and pings and host reports pass the others.

Engines work only under a lease of 3.5 s, or 1 s after the connection closes. An owner renews
leases only while the store has answered it within 3 s, because it can otherwise have a successor.

The owner declares a host lost after 4 s of silence, which after an early takeover count from the end of the former
owner's 3 s. It waits only 1.5 s if the host has closed the connection. A reset does not prove that, so each host also
keeps an idle connection, which its exit closes in order. An owner that hears no host at all declares one lost only if
that host's calls are all cancelled, or a resize waits for one of them.

A real server's attempt with a started stream stays open for 30 s of silence, unless its host has closed the connection.
The host's engines leave the shard meanwhile, and return with its next snapshot.

Idle programs keep at least an eighth of `limits.live_programs_per_engine`, and the least recently used leave first, batch programs before others while they are the majority.
An engine that has left still counts for 5 minutes, so a restart evicts no program.
