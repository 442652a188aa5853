# Scheduling in front of a stock server

**Problem.** On stock engines, `swing` at 0.55 scored 67 to 80. The adapter assumed 32 slots and the
default cost model, and reported no evictions and no shared prefixes. Its only control over the server
is when it sends a request.

## The cache

The adapter runs the simulated engine's prefix tree as an LRU model. That gives evictions, the share of
the running prompts that is not shared, and each prefill's size before it is sent. vLLM evicts a context
from its last block on, so with KV events only each program's newest block is tracked, and the model
decides for programs without one. A gap in the events therefore needs no replay.

Reporting offloaded programs to the policy was built first, but a stock server cannot transfer a
context, so the only useful decision is to return to it. A context in host memory now simply counts as
cached.

## The cost model

Each sample is an interval of one request's stream, with the work of all requests in it. A ridge
regression fits four factors. In tests with speeds from 0.2 to 3 and two other shapes, it predicts steps
and prefills within 15%.

- A prefill is counted when it ends, so samples that ended inside one underestimated prefill time by
  38% on the slowest server. Such samples must now be eight times longer.
- A slow step alone does not raise the work terms: admission would reject programs on that guess.
- An idle server's measured slowness halves every 30 s, or it would never get another call.
- Service stays the default model's count. Grants, usage and priorities then mean the same on every
  server and do not move with the fit.

## Pacing

`plas simulate --stock-engines --no-finish`, `swing` at 0.55 on 8 engines. Seeds 901 to 903 last 2,800 s
and score the first 2,400; seed 2 has two periods. The policy was still being tuned, so compare only
within the table. Cells are the short p99, and for seed 2 also the prefill over the minimum.

| Background calls are held | 901 | 902 | 903 | Seed 2 |
|---|---|---|---|---|
| Built-in engines, for reference | 2.57 | 2.45 | | 2.56, 1.36x |
| Never | 3.14 | 2.73 | 2.81 | 2.95, 1.40x |
| Until credit covers the prefill, in strict rank order | 2.96 | 2.63 | 2.75 | 3.80, 1.57x |
| The same without the cache reserve | 3.10 | | 3.04 | 3.80, 1.61x |
| The same, and foreground calls with 5 s of slack too | 3.10 | | 2.73 | |
| Foreground calls pass a held call | | | | 2.85, 1.53x |
| Also, cached calls are never held | 2.86 | 2.63 | 2.71 | 2.89, 1.35x |
| The same with only the reserve, and no credit | | | | 2.94, 1.37x |
| Cached calls are held for at most 1 s (chosen) | 2.74 | 2.65 | 2.68 | 2.82, 1.38x |
| The same for 3 s | 2.76 | 2.65 | 2.69 | |
| The chosen rule with the true cost model in place of the fit | 2.90 | 2.64 | 2.64 | |

Strict rank order was a bug that three seeds hid: promoted calls rank first and are paced, so a held one
blocked foreground calls for a median of 9 s in the tail. Holding a cached call lets the server evict
its context. Most of the gain over the old adapter is there without pacing, which adds 3 to 13%.

One live run of seed 901 on standalone engines, at time scale 6 with `--no-finish`, gave 2.85 and a
prefill of 1.42x, against 2.74 and 1.36x simulated. It stopped at 3,100 s and rejected nothing. Every
15th fit was inspected up to 1,935 s, and each factor was within 6% of the truth.

Not built: splitting a long prefill into requests for its prefixes, and aborting background requests to
shorten steps. The second would tokenize outputs again in ordinary operation.
