# Resizing a running fleet

## Problem

A program's shard was `hash % count`, so the first start fixed a fleet's size for ever: a directory
made for 16 engines ran 4,000 on one shard. Changing the count from 10 to 11 cells would have moved 91%
of the keys. A resize must fail no request, stall no program for more than 2 s, keep all five promises
when any process dies at any step, and work on released data.

## The map

Each initial shard stands for 65,536 slots, chosen by bits of the hash that the released mapping does not
use. Version 0 of the map is therefore computed from the configuration, and old data stays where it is.
The map holds ranges, so its size follows the number of moves and not the number of slots.

Each cell's store holds a copy, and either end of a connection sends the other a later version. No
call waits for a map service. A new version is decided by a compare-and-set in the store of the first
cell that has slots, so two coordinators cannot publish different maps under one number. That cell is
needed only to resize.

## Options for moving data

| Option | Why not, or why |
|---|---|
| Copy a slot's rows, fence the slot, copy the rest, switch | It needs change tracking. The stall grows with the slot's live programs, and every running call of the slot is aborted at the fence. A tool call that is being streamed cannot be continued, so that is a failed request |
| Move whole shards between stores | It cannot split a shard, which is the main case |
| **Switch the slot first, then move each program by itself** | Chosen. A program moves between two calls, so nothing is aborted, and its stall is three commits whatever the slot holds |

Only the third was built; the others were rejected on these arguments, not on measurements.

Its invariant is in `protocol/moves.py`. The source serves a program only while it is live in memory, so
the call path has no new check. The export is one commit, after which the stored copy is immutable; a
repeated, delayed or concurrent step is then harmless, and no step needs a coordinator. A gateway that
gets `MoveNeeded` carries the program itself. The coordinator's sweep uses the same function for the rest.
A large program is copied in pages, with its progress in an `IMPORTING` row, so that a crash leaves no
result that a later DELETE would miss. Expiry pauses during a resize, because an imported row that
expired would be imported again.

A moved program loses its cached context. Moving half of 16 engines' programs at once would be about
300 s of prefill for 8 engines, so slots move at a rate of 0.5 open calls per receiving engine and second,
and engines follow their shards' slots. The rate is calculated, not tuned.

## What failed

- The coordinator first returned once the deciding cell had the final map. `plas up` then stopped the
  retired cell while a second new cell still had the previous version, and asked the dead cell for every
  unknown program. The coordinator now waits for every shard.
- Reusing a retired cell's index is unsafe: an empty store under an initial index computes version 0 and
  claims its slots. `plas up` always takes a new index.
- Running `validate_state` in the fault simulation found an unrelated leak: a call that was cancelled at
  its admission left its program neither busy nor idle, so it was never evicted.

## Slow schedulers

A scheduler behind a slow link kept its shards, because its heartbeats still arrived. Each scheduler now
publishes the median of its last five round trips to the store, less its own CPU time in them. It is slow
above both 100 ms and eight times the fastest scheduler's. The ratio keeps a slow store from causing a
failover. Leaving out CPU time keeps a busy scheduler from handing its overload to a peer, which would
then hand it back. That missed waits for a core: see [shard-cost](shard-cost.md).

## Measurements

`python scripts/measure_resize.py --load 0.7 --warm-up-s 120 --duration-s 540` ran three seeds for each release; 41 to 43
for 0.3.0, at once on a busy 32-core VM. No request failed, and `plas check` found no violation. The longest wait of a
call of the load was 21 s in 0.2.0, and 19 s in 0.3.0.

| Resize of 16 engines in one shard | 0.2.0: duration, s | Longest probe call, s | 0.3.0: duration, s | Longest probe call, s |
|---|---|---|---|---|
| None | | 0.23 to 0.26 | | 0.30 to 0.34 |
| To two shards | 116 to 131 | 0.41 to 0.43 | 109 to 128 | 0.25 to 0.29 |
| Then to two cells and 32 engines | 40 to 57 | 0.23 to 0.27 | 36 to 67 | 0.24 to 0.31 |
| Then back to the start | 50 to 75 | 0.21 to 0.50 | 65 to 71 | 0.22 to 0.31 |

Under an earlier policy, one run at load 0.5 had probe calls of up to 1.6 s.
In the fault simulation (`python -m tests.fault_simulation --resize`), two coordinators with different goals exposed
one bug: the one whose resize was replaced before any slot moved reported success.
