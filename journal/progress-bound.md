# The progress bound when admitted programs grow

This mechanism and its experiments exist at commit 4a00eae only. [fair-promotion.md](fair-promotion.md) replaced them.

Three of the independent review's ten growth overloads exceeded 240 s. The programs that were admitted
before any growth showed need more engine time than that, so no order of their calls meets the bound for
each call. One call of each program does fit: 400 × 0.39 s.

The simulator now also measures a program's wait. It was nearly as long as a call's, because the shard and
the engines served all siblings of one program before the next. Figures are the longest wait of a call and
of a program, in seconds, from `journal/experiments/growth_variants.py`. The simulator is deterministic, so
each is one run.

| Load | Before | After |
|---|---|---|
| Review: 50 programs per second | 1,072; 1,070 | 1,121; 186 |
| Review: a 30 s pause | 555; 552 | 576; 185 |
| Review: 64 branches | 316; 225 | 320; 170 |
| A 100 s pause, 16 engines | 1,282; 1,279 | 1,384; 192 |
| One call of 200,000 tokens | 313; 313 | 128; 128 |
| Random loads 300 to 399: number over 240 s | 36; 36 | 36; 6 |

`swing` on seeds 1 to 3 has the same scores as before. `wide-fan-out` went from a p99 of 3.62, 3.23 and 3.38
to 3.61, 3.23 and 3.38, with means within 0.2%. We tuned on random loads 0 to 299, and load 351 led to the
last fix below.

## Each mechanism by itself

`--seeds 300 340 --without NAME`, which no longer has the names of removed mechanisms. In every row, 18 of the 40 loads have a call over the bound.

| Without | Loads with a program over the bound | Mean of the longest waits |
|---|---|---|
| Nothing | 4 | 528; 166 |
| Everything | 18 | 461; 459 |
| `round-robin` | 18 | 435; 432 |
| `rank-limit`: an engine counts at most 138 s of a call's earlier wait | 15 | 527; 310 |
| Moving queued calls to the old queue when their program ages (a source edit) | 8 | 524; 199 |
| `short-growth-window`: growth is averaged over the recent calls only | 4 | 528; 166 |
| `occupancy-limit`: no cached call bypasses the queue from an occupancy of 2 | 4 | 529; 167 |
| `shared-turns`: cheap siblings share a turn | 4 | 526; 166 |
| `preemption`: held calls go to a full engine while few promoted calls wait there | 2 | 541; 161 |

The short growth window is what fixes the call of 200,000 tokens, which waits 298 s without it. It helps only
on a quiet shard. The occupancy limit gained nothing here, and guards a bypass that had no bound.

The last two show no gain, and were removed after these runs. That took the 100 s pause from 227 to 192 s.
Preemption came together with the present trigger, which turned out to be what
fixed loads 175 and 181. Shared turns even lost on the load that they were meant for, 48 branches of 1,000
tokens on a parent of 48,000: 1,422; 219 with them, and 1,071; 207 without.

The random loads exposed two older faults:

- A fan-out that took its program past 20 calls was queued as young and bound as old. The young occupancy
  never rose, so the whole queue went to the engine, 37 times its cache.
- With thousands of long calls on one engine, the outputs of preempted calls filled the cache and left a
  batch of a few sequences. Freeing them for a promoted call took load 351 from 1,028 s to 273 s.

## When to start the turns

A turn splits a fan-out, so its parent is recomputed and its join comes later. Starting too early makes a
load miss the bound for calls that it would have kept. The review's three rounds of three branches wait
177 s in order of arrival:

| Rule | That load |
|---|---|
| Pure round robin once the oldest wait plus the queue's cost exceeds 204 s | 354; 155 |
| The same by a projection of each call's wait, with larger turns | 254; 177 |
| The first trigger, but turns only when the longest wait plus a round nears the bound | 319; 164 |
| Projections for both the trigger and the turns | 173; 172 |

The projection cannot know output lengths or cache hits, so loads near the bound fall on either side. These are
the 27 tuning loads whose longest wait was 196 to 319 s before:

| Trigger at a projected 240 s | Calls newly over the bound | Programs over the bound |
|---|---|---|
| Promoted calls in engines count with their whole prompts | 3 loads, up to 378 s | 4 loads, up to 278 s |
| They count without their shared prefixes (chosen) | 1 load, 353 s | 9 loads, up to 281 s |

We chose not to break loads that kept the stricter bound. The remaining one is load 288, which waited 215 s.
Its outputs have 20 tokens, and the projection assumes 256. A trigger at 192 s kept the bound for programs in
every such load below number 200, and newly broke it for calls in two.

## What did not help

- An occupancy limit of 1.5 acted on `wide-fan-out`. Its p99 averaged 3.38 over six seeds, against 3.24.
- Restarting a program's wait only at its turn, and not at the end of the call, gave 261 s after a 100 s pause
  instead of 182 s.
- Admission at 50 programs per second is unchanged. Its 364 programs arrive within 8 s, like a burst of small
  programs that fits and must not be refused.
- `young_retention_s = 0` changed nothing on `swing`, but took one of two `wide-fan-out` seeds from a p99 of
  3.23 to 3.82, with refusals. The bonus stays.

## After the independent review

- **The short growth window caused lasting refusals.** One large follow-up among one-call programs set the
  reserve for all of them, and a fleet at 3% load refused 40% of new programs. A 64-way fan-out had done so
  before, too. The reserve now scales with the share of programs that continue, and those loads have no
  refusal. The cost: in the review's 30 s pause, where refused programs retry, a call waits 1,297 s instead
  of 576. Programs wait 191 s.
- **The trigger is now a projected 180 s.** The promise is about programs, so we reversed the choice above.
  Of the 38 named loads, none newly misses the bound for calls, and 64 branches on 16 engines went from
  266; 239 to 273; 173. On the fresh random loads 400 to 499, programs miss the bound in 7, all of which
  exceed its stated condition. Calls miss it in 45; we did not run those seeds with the earlier trigger.
- **Counting each program's continuation once was reverted.** It removed most refusals that a few repeating
  fan-outs cause on an idle fleet. But the review's three rounds of three branches went from 174; 173 to
  580; 241, and programs with two first calls got no reserve. [growth-forecast.md](growth-forecast.md) replaces that reserve.
