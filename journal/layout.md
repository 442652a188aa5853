# The layout of the source

**Problem.** Release 0.4.0 had four import cycles. `scheduler/core` had 43 modules that called each other, and `deploy` mixed
the launcher, backups, resizes and the store's members. This entry was written afterwards, from the commits and their trees.

| Change | Effect by itself |
|---|---|
| `plas up` moved to `launcher`, and the operator's commands to `admin` (34fc2a9c, 09d40263, bae5006a) | `deploy` fell from 6,400 to 4,000 lines, and the three packages became layers |
| A shard's state per model moved to `scheduler/pools` ([one-owner](one-owner.md)), and its entities and records to `scheduler/state` (42cbcf82) | `scheduler/core` has 25 modules, and the scheduler's packages have no cycle |
| An `acyclic_siblings` contract covers every package | A new cycle fails the lint. Three imports in `gateway/http`, which only annotate, are exempt |
| `Program` embeds its record (6fa342ed) | A stored field is declared once, and a shard runs [3% fewer instructions](shard-cost.md#the-embedded-record-and-fewer-snapshots) |

The moves were not timed.

## What failed

The aim was 49,000 lines outside `bench`, with the new features. At 4ca54c31 no module exceeds 500 lines, but the total has grown by a third:

| Lines | 0.4.0 | 4ca54c31 |
|---|---|---|
| `scheduler` | 10,234 | 14,510 |
| `gateway` | 11,275 | 13,948 |
| `engine` | 7,865 | 11,091 |
| `deploy`, `launcher` and `admin` | 6,414 | 8,792 |
| `policy` | 2,762 | 4,997 |
| The others | 12,168 | 14,466 |
| Total | 50,718 | 67,804 |

Attempts to replace the three placements by fewer [cost too much](late-calls.md#what-failed).
