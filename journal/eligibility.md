# Which engines can take a call

## Problem

In 0.5.0, placement, promotion, moves, admission, the bound and the baselines each decided this for themselves. A model that tested
that release found a bug for almost every pair: [cut answers](bugs/short-server-cuts-answer.md), [useless moves](bugs/calls-move-to-ineligible-server.md),
[waits beyond the bound](bugs/restricted-calls-exceed-bound.md), [waits on an idle fleet](bugs/call-waits-for-avoided-server.md) and
[passes that outlasted the lease](bugs/exclusions-move-whole-backlog.md).

## Decision

`policy/eligibility.py` maps a call to a `Requirement`: its variant, the shortest existing context length that suffices, and the engines
that have failed it. An `EngineIndex` lists each requirement's engines once, and is replaced only when an engine's offer changes. Queues, promotions and
slots are keyed by the requirement, so no change of load moves a queued call. `EnginePool.is_open_to` adds what does change with the
load: the reserve, and a server's excluded tenants. A slow link stays a preference of placement, whose candidates now also decide which cached copies count.

The options below were compared by reasoning, except where a figure is given.

**A call without `max_tokens`** can fill any context. Sending all of them to the longest servers never cuts an answer early, but would idle half of a
fleet with contexts of 131,072 and 262,144 tokens for clients that set no limit. Running a cut call again is impossible for a stream. Such a call
therefore needs room for 32,768 tokens. A longer answer can still end at a shorter server's context.

**The bound.** Counting only a call's own engines against all slots is true, and useless: 32 times W for an adapter on one of 32 servers.

| Limit on restricted programs | Why not |
|---|---|
| Weight their slots by all engines over theirs, in the one limit | It keeps 1,159 s, but one full adapter rejects every program beside 31 idle servers |
| One further limit for all of them | 32 adapters on their own servers would share the 640 slots of one |
| One limit per set of overlapping requirements | It is provable for any overlap, but adapters on two random servers each form one set, and get 40 programs per server |
| **A further limit per engine, of which a program takes equal parts** | Chosen. It is exact for nested and disjoint sets. For other overlaps, greedy dispatch can be slower than the equal division |

The published bound of a model whose engines differ doubles its work: 587 s for a small call and 1,918 to 1,927 s for any, on 2 to 32 engines. The route has no
parameter for a variant or an output, so unrestricted calls get the same figure, although 1,159 s holds for them.

## What the seeded test found

`tests/policy/random_fleet.py` checks that no call waits beside an idle engine. Its first 30 seeds failed twice: cached batch calls queued under
their engine's name alone, so one for an adapter blocked others that could have gone elsewhere. Seeds 100 to 499 found two more faults, twice each. After a server with a new context
length had joined, a call that it could take kept its former requirement behind a longer call; such a change now visits the queue once. And spare calls left an idle engine to a
waiting call whose context was there, although that engine had dropped the call's adapter. Seeds 0 to 599 now pass.

## Cost

`plas simulate` on 16 engines and fresh seeds, 0.5.0 first. The machine was shared, so their durations are omitted.

| Workload | Short programs' p99 slowdown | Mean completion time, s |
|---|---|---|
| `swing` at 0.60, seed 9101 | 2.51, 2.49 | 248, 248 |
| `swing` at 0.60, seed 9102 | 2.57, 2.55 | 284, 283 |
| Claude Code at 0.50 on `shared-cache-ssd`, stock engines, four periods, seed 9105 | 2.79, 2.79 | 782, 782 |
| `rollouts`, seed 9103 | 2.74, 2.74 | 164, 164 |
| `mixed-models`, seed 9103 | 2.59, 2.58 | 220, 220 |

No program was rejected. The longest wait in `rollouts` rose from 27 to 42 s, and the others stayed within 1%. In three simultaneous pairs of runs of `swing` on 4 engines,
the simulator took 1.1 to 2.7% more CPU time, which includes the other changes of this release up to then.
