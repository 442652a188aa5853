# A progress bound for calls of any size

The queue of [fair-promotion.md](fair-promotion.md) proved 895 s up to 65,536 tokens and 43,348 s above. Recorded Claude Code
contexts average 109,000 tokens, so for them it proved nothing useful. A longer threshold also needs more open programs than its 344. The goal
was 1,200 s for any size, and the threshold plus 100 s at 2k tokens, for thresholds up to 480 s. docs/scheduling.md has the proof.

## No queue can do it

344 calls of 262,144 tokens cost 5,000 s. A threshold of 480 s and the engine's 66 s leave 654 s. So admission must limit the work
and not the count. Once it does, the order hardly matters, and the deficit round robin became a queue with one key.

| Option | Outcome |
|---|---|
| Whole slots of 65,536 tokens (the prototype) | A slot costs 1.67 s, so a threshold of 480 s leaves about 320. A 25,000-token context pays three times its cost |
| A budget of engine seconds, with no count | Small calls need a count: 34 s of them is 640 programs |
| A count and a budget | It holds 640 programs of `swing` instead of about 580, but needs two settings and two rules for tenants |
| Slots from each engine's measured cost | Every calibration would change every program's slots |
| **Fractional slots, at least one, from the default cost model** | One number. 640 slots of 36,000 tokens cost 0.774 s each |

At load 0.65 of `swing` (8 engines, seed 3, threshold 450 s, `max_queue_load=100`), the peak was 165 programs and 183 slots per engine.

A call is admitted while any slot is free. Requiring all of its slots would starve large calls, and would never admit one
under a small limit. That adds one largest call, 15 s, to the work.

## Growth after admission

fair-promotion.md rejected a limit on cost because calls grow. They do so in three ways:

- **A larger call beside an open one.** Only a program's first open call was checked. Now every call that needs more slots is.
- **A call that waits for its parent** takes its slots when it is admitted, from the parent's prompt and its own text.
- **Output.** Reserving `max_tokens` would cost 21 slots for a request without a limit. The prototype reserved 4,096 tokens for each call.
  We allow 10% of all slots instead, which is shared. It is an assumption, but growth is slow: a second of decoding adds at most
  0.14 s of cost. 630 programs of 36,000 tokens with outputs of 20,000 did not raise the bound.

## What each change gains by itself

| Change | Before | After |
|---|---|---|
| Weighted slots: bound for any size at a threshold of 120 s | 43,348 s | 1,013 s |
| A cancelled promotion counts: wait behind 40 programs that cancel theirs | 2,011 s | 176 s |
| Pacing of a promoted prefill capped at 18 s: the engine's part at a threshold of 480 s, with `progress_bound_s` unset | 120 s | 66 s |
| Overtaking for one size only: its share of the time at 480 s | 17% | 7% |

The last row has a price. At a threshold of 120 s the bound was 265 s at 4,096 tokens, 462 s at 8,192 and 895 s at 65,536, and is now
1,013 s for all three. Keeping the former rule would leave 540 s of work at a threshold of 480 s, and would allow 540 programs at most. At 120 s
it would allow only about 360. Letting a call of cost c overtake after a wait in proportion to c keeps the share, but at 450 s helps no call
above 5,000 tokens. Below a threshold of about 80 s, the small calls' bound stays near 175 s, because 640 of them would take the engine.

The prototype's rate limit on promotions was not adopted. It takes top priority from promoted calls, and had waits of 1,890 s.

## What the proof leaves free

The proof only needs programs that have waited for the threshold to go first, and their work to fit W. Both freedoms mattered, at a threshold of 120 s.

**The order of the other calls.** 57 programs with 8 calls of 20,000 tokens each (`after-a-long-pause-with-a-lower-limit`) must keep each call under 240 s.

| Order | Longest wait of a call, s |
|---|---|
| Round robin over programs, as before | 282 |
| The same, but a newly promoted call does not pass earlier programs | 272 |
| Oldest call first, which proves nothing for programs | 185 |
| **Programs that have waited for the threshold, and then the oldest call** | 197 |

**The time reserved for a call that resumes its output.** 150 calls of 50,000 tokens with outputs of 2,000 need more than the threshold for one round, so
the engine only recomputes. A slot's time is hardly more than its call's cost, so the calls now also share the time of the unused slots. The table has
prefill over the minimum at overload targets of 2.43, 2.85 and 3.35, and the longest wait of 400 small calls on a cache of 100,000 tokens at a threshold of 1 s.

| Reserved time over cost | Prefill | Wait, s |
|---|---|---|
| 1 | 21.8, 22.0, 4.2 | 32 |
| 2, for any resumed call | 4.1, 4.2, 3.4 | 55 |
| 2, from 256 tokens of output | 5.8, 6.4, 4.7 | 51 |
| 2.5 | 5.5, 5.6, 4.2 | 62 |
| 3 | 4.7, 5.1, 4.2 | 74 |

The second row took two growth loads from 163 and 147 s to 411 and 296 s. We chose 2.75, from 256 tokens. The price is that the 150 calls wait up to
about 270 s instead of 145, although they end almost four times sooner. A larger quantum was rejected on paper: a full batch's quantum is 21 s of the engine's 66, and the
small calls' bound has no room for four times that.

## How close the waits come

`run_case` on one engine. Each cell is the longest wait and the bound, in seconds.

| Programs, prompt, output | Threshold 120 s | 480 s |
|---|---|---|
| 630, 36,000, 64 | 512; 1,013 | 648; 1,186 |
| 630, 36,000, 20,000 | 573; 1,013 | 931; 1,186 |
| 380, 250,000, 2,000 | 509; 1,013 | 649; 1,186 |
| 30 small programs behind 600, 36,000, 2,000 | 124; 219 | 481; 579 |

The proof counts the slots as full of large calls and of small ones at once, which is most of the gap at 120 s.

## The checker

`plas check` took the bound from the cluster, which raised it with its own program count. It now uses the lower of that and the
configuration's. Its rerun margin was 2 wall seconds, or 80 model seconds at a time scale of 40. A ledger that is written twice a second
cannot give less, so its lines now say how long the call has waited, and the margin is 2 model seconds.
