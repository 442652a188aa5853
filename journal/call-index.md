# The call index

## Problem

In 0.2.0 a call of an inferred program was found again in four ways, each with its own lifetime: the
program that the request named, a redirect row if an alias had moved the call, digests in a
tombstone, and a lookup for 0.1.0. Generated IDs had no redirect and no digest. After scheduler
kills, 36 of 18,690 calls ran in two programs. A deleted call ran again if its program had also had
an explicit call, or came from 0.1.0. A redirect row could move before its program, and the two
shards then sent 6 of 10 resubmissions back and forth until they timed out.

## Design

One index maps a call key to a program. The key is a hash of the tenant and the root, followed by a
digest of the call ID and the `prompt_cache_key`. The root selects the shard, so the entry is always
in the shard of its program.

- **Write.** The admitting commit logs the digest in the call's record. The entry stays in memory
  while the program is live, and gets a row when the program does. A program's rows are adjacent.
- **Read.** The read that loads the named program also looks up the call keys of the requests that
  wait for it. The first send of a generated ID to a live program needs no read, nor does [a resend to a new successor](call-path.md#changes).
- **Resize.** The rows travel in a program's first page. A target that misses asks the source, which
  names the program to move. A program with a running attempt stays, and the source answers from its
  own index.
- **Deletion and retention** leave the rows with the tombstone, so a resubmission gets 410.
- **Another root.** A reply alias can join a call without a client's ID to a program of another root.
  The shard then returns that program, and the gateway submits the call there, under a generated ID
  that contains the root.
- **Stored responses.** A call whose parent's prompt is copied keeps the hashes of its request, so a
  resubmission needs no text. `finish` and retention drop that text.

Schemas 6 to 9 lack the cache key, so migrated entries are scoped by their program, and a client's ID
is probed under up to five keys with one prefix. A redirect row becomes an entry. A tombstone
without digests becomes an entry that matches every client's ID, because nothing says which IDs it
had. Live programs get their rows in the first commit after the upgrade.

An unfinished resize of 0.2.0 has usually moved a live program, but not its redirect rows. Their entries
then had no program to move with, and 44 of 120 calls ran again after such an upgrade. The migration now
gives the missing program an empty row, and an import stores entries even if it already has the program.

One lookup in another shard remains. Release 0.1.0 named a program after `prompt_cache_key` or
`x-claude-code-prompt-id`, and its root cannot be computed from stored data. A request with one of
those, a client's ID and no tool call tag first asks that shard's index.

## Cost

`python -m journal.experiments.call_index_cost`, on a shared 32-core VM with a load of 20 to 40.
Programs have 20 calls with tools.

| Per call | Before | With the index |
|---|---|---|
| Commits, generated ID | 2.05 | 2.05 |
| Commits, client's ID | 2.15 | 3.00 |
| Commits, client's ID and cache key | 2.15 | 5.00 |
| Bytes in the log, before compression | 441 | 460 |
| Bytes in the program's row | 95 | 105 |
| PostgreSQL: table and indexes, WAL, time | | 178 bytes, 424 bytes, 15 µs |
| CPU of the core with an in-memory store, three runs | 353, 404, 376 µs | 448, 297, 450 µs |

Two later changes bring both rows of a client's ID to 2.00 and 2.06: lookups outside the commits, and no
lookup for 0.1.0 after a tool call tag, which saves the second lookup of each call.

The CPU runs show only noise. Timed alone, an entry costs 2.7 µs and the keys of a lookup 5 µs. The
SQLite migration takes 6 µs per stored call. Calls of explicit programs get no entry.

## Options

| Option | Why not |
|---|---|
| An index sharded by call ID | Its entry is in another shard than the program, so no one commit writes both |
| A row in the admitting commit | Not built. Each live program would keep a page of both indexes dirty, which store-log.md avoids for the programs themselves |
| Entries as rows of `programs`, moved one by one | That is the redirect row. A target's record that the source lacks a call goes stale while the source still serves the program |
| Move all programs of a root together | One opening can have any number of programs, and one of them is always running |
| No read for a client's ID if the named program is live | It saves the third commit. But an ID that an ended program of the session has used would be admitted again, and its resubmission would later get 422 |
| Drop the entries of generated IDs at retention | It bounds the table, but a client can resubmit the ID from the response header. steady-size.md solves that |

Wrong guess: the source first named the program to move with a `MoveNeeded`. The gateway treats that
message as a redirect of the export itself, and every such request timed out.

## Reads of large dormant programs

Each request decoded the whole row. With four readers of finished programs of 5,000 calls, another
tenant's median was 77 ms against 8 alone. A cache of 64 MiB per shard gave 21 against 11, 23
against 10 and 18 against 17. The same readers on programs of 16 calls gave 44 against 10 in one
run, so what remains is the load of the requests. A reader that cycles through more than the cache
still pays, and makes others pay, for each decode.
