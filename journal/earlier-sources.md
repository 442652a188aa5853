# A slot in more than two shards

## Problem

A backup from during a resize has a slot in two shards. If it is restored while the next resize moves that slot to an intact
cell, three shards have a part of it. A map had one source for each slot, so the recovery
[lost one part](bugs/recovery-reads-one-source.md).

## Design

A slot has a list of *holders*: its owner, its source, and the `Resize.earlier_sources`. The first copy of a program in that
order is the current one. Only a recovery creates more than two, from the latest claim other than the target's.

- The target asks one source after the other, and keeps the first copy that it gets. A deletion purges all of them.
- The coordinator sweeps all first sources before any second one.
- A move from a further source carries no retry key, which could select an outdated copy of another program. Its call keys
  cannot, because a later copy has all keys of an earlier one. The program that its alias selects moves from each source in order.
- Every further source is a recovered store, so it serves none of those programs.

A node of 0.5.0 would drop the field. Before finalization, a recovery therefore keeps one source, and names the loss.

## Options

| Option | Why not |
|---|---|
| Return to the backup's move | It discards the results of the intact target |
| Complete the first move while the target is held | Gateways can reach outdated copies |
| Complete the first move in the command, as `plas migrate` would | A held or restored store accepts no commit, and the outage would grow with the data |

## What failed

A repeated recovery recognizes a move by a source cell that the target's map has too. A source whose backup predates its slot
was at first kept only while it was the first source. After two interrupted recoveries the move was then cancelled, and the
intact target's rows were lost, in 2 of 2,500 seeds of `tests/admin/test_claims.py`. Every such source now stays, as the last
holder, and 10,000 seeds lose nothing. With one source, 104 of 2,500 seeds lose rows of the backups.
