# Where the time of agent sessions goes

The main job: recorded Claude Code conversations as a swing, on 16 stock `shared-cache-ssd` engines, with stock clients.
`experiments/time_breakdown.py WORKLOAD --details` measures each step of the simulated servers, and each call on a program's critical path.

## The limit

A step costs 8 ms, and advances at most one device cache of contexts by one token. With full caches, this traffic needs 0.507 s of
step overhead and 0.098 s of cold prefixes per second of load. No policy therefore carries more than 1 / 1.605 = **0.62**.
With caches that are 80% full the figure is 0.58, and with one engine of 16 reserved it is 0.54.

## Before late calls were ordered by attained service

Seed 1, four periods, at a7cc75af. Four periods fail at 0.58. Twelve fail earlier, because the backlog outlasts the troughs.

| Share of the engines' time | 0.50 | 0.55 | 0.58 |
|---|---|---|---|
| Decoding | 0.358 | 0.379 | 0.380 |
| Prefill of new tokens | 0.123 | 0.134 | 0.137 |
| Prefill of cold prefixes, and recomputation (which is under 0.001) | 0.050 | 0.055 | 0.057 |
| Step overhead | 0.453 | 0.422 | 0.414 |
| of which with the cache under 60% full | 0.155 | 0.047 | 0.038 |
| of which at 60% to 80% | 0.244 | 0.282 | 0.245 |
| Idle, nearly all on the reserved engine | 0.016 | 0.010 | 0.012 |
| Queued calls, median and peak | 38; 343 | 228; 579 | 382; 783 |
| Short p99 slowdown | 2.37 | 2.73 | **3.87** |

Short programs' time, in multiples of their time alone:

| Phase | Typical, 0.50 | Slowest 1%, 0.50 | Typical, 0.58 | Slowest 1%, 0.58 |
|---|---|---|---|---|
| Median time alone, s | 66 | 0.26 | 72 | 6.0 |
| The shard's queue | 0.03 | 0.18 | 0.23 | 1.99 |
| The server's queue | 0.00 | 0.06 | 0.00 | 0.01 |
| Loading the context | 0.03 | 1.55 | 0.04 | 1.27 |
| Prefill, and waiting for other prefills | 0.08 | 0.17 | 0.13 | 0.49 |
| Decoding | 0.50 | 1.16 | 0.62 | 1.06 |
| Tools | 0.62 | 0.10 | 0.56 | 0.36 |

At 0.50 the slowest programs are turns of a quarter of a second whose context comes from the store. At 0.58 they wait in the shard's
queue, while two thirds of the steps run with the cache under 80% full. So the engines are busy, but with short batches.

## After

[late-calls](late-calls.md) has the changes. Seed 501, twelve periods.

| Share of the engines' time | 0.50 | 0.55 |
|---|---|---|
| Decoding | 0.371 | 0.403 |
| Prefill of new tokens | 0.127 | 0.139 |
| Prefill of cold prefixes | 0.049 | 0.054 |
| Step overhead | 0.438 | 0.395 |
| of which with the cache over 80% full | 0.196 | 0.322 |
| Idle | 0.015 | 0.009 |
| Queued calls, median and peak | 5; 440 | 316; 781 |
| Short p99 slowdown | 2.52 | 2.99 |

| Phase | Typical, 0.50 | Slowest 1%, 0.50 | Typical, 0.55 | Slowest 1%, 0.55 |
|---|---|---|---|---|
| Median time alone, s | 77 | 0.47 | 64 | 0.47 |
| The shard's queue | 0.04 | 0.21 | 0.11 | 0.66 |
| The server's queue | 0.00 | 0.06 | 0.00 | 0.06 |
| Loading the context | 0.03 | 1.29 | 0.04 | 1.35 |
| Prefill, and waiting for other prefills | 0.09 | 0.21 | 0.07 | 0.17 |
| Decoding | 0.51 | 1.43 | 0.60 | 1.43 |
| Tools | 0.63 | 0.08 | 0.64 | 0.20 |

## What stands in the way

| Setup | Capacity | Obstacle, and the measurement |
|---|---|---|
| `shared-cache-ssd` | 0.55 of 0.62 | 82% of the overhead is in steps with a cache over 80% full. With caches at 94%, and one engine reserved, the limit is 0.57. Without the reserve, the model of late-calls had 2.4% instead of 1.4% of the short programs above 3 |
| `shared-cache` | 0.40 | The store is too small. At 0.45 it has lost 57% of the contexts that are 340 to 480 s old, prefill is 1.6 times the minimum, and short turns recompute their history (3.35) |
| `tiered-cache` | 0.26 | A short turn must use its own server, where a stock server runs another call's long prefill in steps of 0.2 to 0.5 s. At 0.25 the slowest 1% spent ten times their duration there, in an early version |
| Links of 25 GB/s | Under 0.35 | A load of 100,000 tokens takes 1 s, against turns of 0.2 s. With `alone_s` floored at 2 s, the p99 is 1.7 to 2.2 |
| Long histories | About 0.37 of 0.58 | Protecting 99% of the short programs by attained service covers 62% of the work. The peak is 1.875 times the mean, so that work fills the engines at 0.50, and their slack is small |
| Mooncake | About 0.25 of 0.47 | 94% of the work is in such programs, and two thirds of it is prefill, which stalls the decodes of a stock server |

Separate prefill servers, which would remove Mooncake's obstacle, were not built. With two of them, a prototype's step-level simulator had carried that trace at 0.36.
