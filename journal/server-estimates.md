# A server's speed and slots are estimates

**Problem.** Three failures had one cause: the adapter reported a guess as a fact, and corrected it
only from traffic that the guess itself prevented or misplaced.

| Input | 0.2.0 | The wrong guess |
|---|---|---|
| Two servers at speed 2, one joins 15 s later | It got 0 of 551 calls | Speed 1, so it never got a sample |
| vLLM with `--max-num-queued-reqs=4` at 65% load | 25 to 49 of 300 programs rejected | 128 slots, so its 503 meant a fault |
| 400 calls, one of four servers takes 2 s per token | It kept a quarter | Speed 1, and the placement was final |

Unstreamed calls had meanwhile become unstreamed requests, which show no token before they end.

## The mechanism

Assume the best that the evidence allows, collect evidence soon, and undo what a wrong guess did.

- **Speed.** The spec carries a confidence of `1 / (1 + 2 / sqrt(samples))`. Placement uses that lower
  bound of each term of a step, but never less than the fastest measured engine's. The error doubles
  every 30 idle seconds, which replaces the halving of an idle server's fit. Admission still uses the fit.
- **Slots** are one congestion window for every sign of a full server: 429, 503, a stream without a
  token, and vLLM's gauge of waiting requests. A rejected canary counts as a queued one.
- **The canary** has three tokens and goes out after 2 s of silence. The shorter of its two intervals
  replaces the fit if it is four times the predicted step, including a chunk of any recent prompt.
- **Moves.** The rule by which a cached call leaves a slow engine now also applies to bound calls. The
  shard decides, because a host cannot know whether a faster engine is idle.

| Not built | Why |
|---|---|
| Measure each server at its enrolment | It misses a server that slows down later. At low load 5% of noise in the overhead outweighs four calls, so shares would stay unequal |
| Start with few slots | Every start of a fleet would queue a burst, and the first calls would stay on a slow server |
| An absolute limit on the time per token | A fleet of equally slow servers would pass its calls around |

## Results

Single runs on a busy 32-core VM, through chat completions of 100 tokens.

| Input | Unstreamed | Streamed |
|---|---|---|
| The join, standalone engines, 14 calls/s | 277 and 283 calls | 278 and 282 |
| The same at 2 calls/s | 40 and 40 | |
| Real vLLM with `--max-num-queued-reqs=4`, 300 calls at 65% load | None rejected; 11 retries; p99 2.3 s | None; 13; 2.3 s |
| Real vLLM with `--max-num-seqs=4` at 110% load, after the first 60 calls | At most 1 request waits in vLLM | The same |
| The burst, one standalone engine at speed 0.004 | All end within 20.5 s, against 200 s on that engine | 7.4 s |
| The same at speed 0.05 | 4.7 s | |
| The burst, one real vLLM at speed 0.004 | 27.8 s | 6.4 s |
| The same with `--max-num-seqs=8`; `--max-num-queued-reqs=4` | 10.4 s; 14.9 s | 6.3 s; 6.1 s |

The first version counted the wait for a slot as slowness, and so aborted the running requests of a
fast server that had just lost its slots. Such a server now returns only its waiting calls.

The rows depend on different parts: the join on the confidence alone, the 503 on the window, and the
burst on the canary and the moves together.

The confidence changes nothing under load. With `plas simulate --stock-engines --no-finish` on 8
engines, seeds 2001 to 2004 of `swing` score 2.62, 2.63, 2.72 and 2.60 with it, and 2.58, 2.59, 2.71
and 2.65 without. `mixed-speed` scores 2.37 and 2.36.

## What remains

- In a steady load the terms of the fit are collinear. With a true overhead of 1.3 times the default,
  simulated servers' factors drifted between 0.74 and 1.54, while other terms compensated.
- A slow server with all slots really in use queues the canary. Unless it is vLLM, whose token counter
  then gives the step time, unstreamed calls measure it only when the first one ends.
