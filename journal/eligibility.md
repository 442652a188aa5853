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
their engine's name alone, so one for an adapter blocked others that could have gone elsewhere. With the requirement in that key, seeds 0 to 99 pass.
