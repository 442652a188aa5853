# Explicit recovery

## Problem

Up to 0.4.0, each scheduler decided alone what to do with an empty or restored store, from the cells that happened to
answer, its position file and a count of `--clear-rollback` commands. That took 310 lines of `store_check.py`, reverted
maps, skipped versions and forced restores, and caused 34 of the journal's bugs (model-labelled). Two losses were still
open. An empty store was served if nothing remembered it, and undoing a restore could lose an added cell. Three
kinds of restore needed a second clear.

The common cause: no scheduler sees all stores, and none knows whether the operator has finished putting them back.

## Design

A scheduler serves, waits or stops. `plas init` and `plas recover` read every store.

- **Stop rules.** A store is not served if it is empty, is marked by `plas restore`, is behind a known position, or has a
  map below its `min_map_versions` entry. A resize raises that entry after every shard has stored a version.
- **Claims.** A store claims the slots that its own map gives it, and the latest claim wins. No history is needed, so
  undoing a restore is only another recovery.
- **Hold and release.** The command holds the affected stores, reads all maps again, writes the new map to the intact
  stores, and releases each held store in the transaction that stores its map. A hold has a version, which fences the
  delayed requests of a crashed command. To a scheduler it looks like an outage, so none exits.

A repeat after a crash finds a store either held, or with claims above all others. One release per store therefore
suffices. We had expected to need a third phase that writes all maps before the first release.

## Departures from the first design

| First design | Built | Why |
|---|---|---|
| `plas resize` initializes an added cell | An empty store joins with any map that gives it no slot | It has nothing to lose until it gets a slot, and by then its minimum version is set. A resize needs no access to the stores |
| `recovery_version` is in the slot map | It is in the store, in the column of the last restore | Position files of 0.4.0 carry that column's value, so they stay valid |
| Gateways and hosts order owners by recovery version | The scheduler raises its epochs above those that they report | Generations and attempt IDs contain the epoch, and would all have needed the second number |
| `min_map_version` is the only rule for maps | A store also stops if its slots differ without a resize that it has recorded | Released maps lack the minimum, and so does a recovery's map for a cell that it did not know. That cell would have deleted its programs |
| A move continues if both stores have recorded the resize | Only its target must have, and a recovered source unloads every outgoing program | An earlier source has forgotten its exports, but has the only copy of the other programs |
| The latest claim wins | Unless its recovery did not know the other claimant | A stale configuration would renew the claims of a backup |
| A scheduler stops at an empty or restored store | It waits | Roles start in any order, also without a supervisor |
| `plas init` sets a recovery version | It leaves 0 | After a mistaken `plas init` on an emptied store, any witness still stops the cell |

A recovery keeps only the open moves of a resize, as a resize with progress 1. Keeping its target would recompute the
progress over other ranges, and could give a moved slot back to its source.

With `--accept-loss`, every cell without a live owner gets a new recovery version, although its store looks intact.
Otherwise a position file on another machine would stop it later, and need a second command.

## What the command cannot see

The command reads only its file, the stores that this lists, and local position files. Two rules therefore do not depend on its diagnosis.

- **A recovered source serves no outgoing program.** A shard whose store was recovered during the open resize unloads those programs when it
  is acquired. The target keeps its own copy, or else imports the source's. An import restarts if the source now has fewer calls than it has sent.
- **A recovery's map states its scope:** the cells that the command knew, and the latest map that it read. A later map with another cell proves that
  its file was stale. A scheduler that sees one stops, and gateways, hosts and other cells send theirs instead of taking the recovery's.
  The next resize clears the scope, because it can add that cell anew. Asking the running nodes from the command would miss stopped ones and remote position files.

## What failed

- **A gap in the epochs as the fence.** A recovery first added 1,024 to each epoch, to fence a scheduler that had
  kept running. Restoring one backup twice gives both recoveries the same epochs, which the simulation showed as an
  owner of epoch 1,027 facing a recovered store. Each batch now carries the recovery version of its acquisition.
- **Storing the scheduler's map unconditionally.** As in 0.4.0, a running scheduler wrote its map with each exchange. In seed 64, that
  initialized a store that had just been emptied, and the cell served it. It would also have given a rolled-back store claims to data that it
  lacked. The store now takes a map only if it still has the version that the scheduler knows.
- **Letting a restored source serve its outgoing programs.** In seed 399, it served one that the target
  had imported, and the new result was lost. The model of claims misses this, because its source serves nothing.
- **Ending the moves of a damaged source** instead. That lost the programs that had not moved, in seeds 8055 and 8065 even those whose slots were reassigned after the damage. It also left the bug in a source whose rollback no witness had revealed yet.
  Counting every idle cell as damaged would have lost programs of intact stores.
- **Continuing every open move.** A restored target keeps its stale rows instead of the imported ones.
  `tests/admin/test_claims.py` shows that loss.

## Evidence

`python -m tests.fault_simulation --recovery` restores, rolls back, empties or loses stores under load and during resizes,
and kills the command between its writes. It checks that no result is lost without `--accept-loss`, and that with it
every result of an intact store remains. Before the last of these fixes, seeds 0 to 299 passed, with 863 damaged stores, 316 of the 600 rounds during a resize, and
838 crashed recoveries.

The simulation does not show that intact cells must be held during an open resize: 30 seeds pass without that hold,
because a damaged cell already blocks most steps of the coordinator. But a map that was
decided before the damage can still reach an intact cell after the command has read that cell. `test_recovery_witnesses.py` delivers one, and loses a new result without the hold.
