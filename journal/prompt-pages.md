# Prompts in pages

[A host kept each attempt's prompt](prompt-path.md), and a dispatch named an earlier attempt. A call whose parent the host lacked got its whole chain,
so the 64 branches of a fan-out got 64 copies, and a host's miss fetched the whole prompt again. A model took all figures on a shared 32-core machine at a
load average of 25 to 55. Events are in CPU time, which that load raises by up to a half.

## Design

- **Every prefix has a name:** its call's index in the program, with or without that call's output. A host keeps each, so any branch can extend any ancestor.
- **A page has at most 128 calls or 2 MiB,** and is planned backwards until it meets a prefix that the receiver has. A dispatch carries one page, and a commit
  4 MiB of them. The host requests the rest, and lists what it has, so an eviction, a full commit and a long chain are one case.
- **A program's attempts load in turn.** The first branch fetches the prefix, and the others find it. Only the last page is fetched without the lock,
  because it can wait for a gateway.
- **A host's miss needs no commit.** The text of a dispatched call never changes, so the shard answers from its cache on arrival. The reply holds
  only references until the connection takes it. A gateway's supplied prompt is passed on in the same way.
- **Both caches evict a history, not a program.** A program that sent a whole prompt again had kept its former copies for as long as it was active.
- **No field needs a gate.** A host of 0.5.0 still gets `base_attempt_id`, or one that it cannot have, and a shard of 0.5.0 answers with the whole prompt.

A copy into a new program reads the same pages. A conversation above 8 MiB is no longer copied at the end of a turn, because the store's writes grew
with the square of its turns.

## What each step gained

The longest event in ms, when a host crashes under 128 programs of 300 calls with fan-outs of 64.

| Step | Scheduler | Host | What was left |
|---|---|---|---|
| 0.5.0 | Over the lease, without end | | |
| Pages, and one decoded chain per program | 641 | 303 | One tick settled and dispatched 8,192 attempts |
| 384 placements per round, 1,536 lost attempts per tick, 128 dispatches per frame | 163 | 367 | The removal of 128 engines in that tick; a collection that visited 20 million list items |
| The first tick only removes engines; small messages are joined; sends have a budget | 111 | 335 | A frame's grants each visited all waiting attempts |
| 256, 768 and 32; a smaller middle generation | 98, or 171 with a collection | 81, or 195 with a collection | The garbage collector |

| Case | 0.5.0 | Now |
|---|---|---|
| 64 follow-ups of 80 MB after a handover: longest event of the scheduler and the host, ms | 457 and 418 | Under 20, and 22 |
| Their peak memory, MiB | 1,821 and 4,836 | 60 and 167 |
| Their CPU time, s | 35.8 and 29.8 | 2.2 and 4.6 |
| Turns of 30 MB with tools: the gateway's longest event, ms | 3,408 | 569 with the limit and without copies, 162 with the worker thread |
| Its peak memory, MiB | 1,426 | 373 |
| The other tenant | 44 of 71 requests got 503; waits of 4.6 s | None; 0.4 s |

The 162 ms join the chunks of one body of 30 MB, and count its values. The count now works in blocks.

The code that first sent pages used 3.6, 4.7 and 4.6 s of a scheduler's CPU time for 6,000 calls in chains of 60, and its parent 4.0, 4.8 and 4.4 s at the same time.
A host used 6.7, 8.9 and 8.4 s against 7.1, 9.6 and 8.6. The later budgets were not timed by themselves.

## Ten times the size

One run each, on 128 mock servers of one host. Every call ended, none ran again without a crash, and the load moved no shard.

| Programs, chain and fan-out | Fault | Longest event of the scheduler and the host, ms | Their peak memory, MiB | All calls ended after, s |
|---|---|---|---|---|
| 13, 3,000 and 64 | The owner and the host crash | 60 and 118 | 144 and 206 | 32 |
| 13, 300 and 640 | The host crashes during a store outage of 12 s | 67 and 39 | 80 and 102 | 50 |
| 8, 3,000 and 64 | A resize from one shard to four | 49 and 32 | 107 and 154 | 18 |

The fault simulation with deleted responses found that the shard refused a page that ended with a deleted ancestor, which stalled its call for ever.

## Fewer copies among hosts

In one cell of the target fleet, 29% of the follow-ups reached a host without their text, and 4.5% of the calls missed in a full cache. Over a shared store, two thirds of
the follow-ups change their engine. The cost of a change of host was weighted by the call's urgency, so it was nearly zero for most, and it knew only the last host.

These are simulations of one shard's largest model at load 0.50, with its 67 engines divided among three hosts for placement only. Only 9% of their calls are first calls,
against 17% in the live cell, which began with resumed programs.

| Cost of a new host per 100,000 tokens | Order of candidates | Follow-ups on a new host, % | Short programs' p99, seeds 0 and 1 |
|---|---|---|---|
| As before | By host | 11.6 and 11.5 | 2.98 and 2.73 |
| As before | Interleaved | 11.3 | 2.89 |
| 0, with all earlier hosts | By host | 11.4 | 2.84 |
| 0.003 | By host | 9.7 | 2.83 |
| 0.03 | By host | 8.2 | 2.83 |
| 0.1 | By host | 7.7 and 7.9 | 2.95 and 2.59 |
| 1 | By host | 7.5 | 2.87 |
| 0.1 | Interleaved | 6.2 and 6.3 | 2.98 and 2.66 |

The throughput was equal in all. The cost is now 0.03 with interleaved candidates, a pair that was not itself simulated. It has most of the gain, and binds a call less
to its server if each server has its own host.

## Not built

| Option | Why not |
|---|---|
| A dispatch with only its own text, and the rest on request | Every call that changes its host would take one more round trip |
| A limit on a host's concurrent requests | Those that wait for a lost gateway would block all others |
| A report of each eviction | It saves one round trip for a program that was idle for long, and needs a gated message |
| An upload of a copy in pages | It needs a stored form for a partial call. A copy of over 8 MiB now follows only new `instructions`, a fork into another session or a full program, and has its tenant's rate |
