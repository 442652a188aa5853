# Measuring the real peers

**Problem.** The baselines in `plas simulate` are reimplementations. The real sglang-router and
vllm-router run only live, and two periods of `swing` are 80 minutes at real speed. All runs below
shared a 32-core VM with other work, at a load average of 30 to 130.

## vllm-router runs out of CPU before its policy is tested

| Deployment, seed 701 | Time scale | What happened |
|---|---|---|
| One router, 16 engines | 5 | Collapsed at the base rate: 2,100 live programs where sglang-router had 290 |
| The same | 2 | 0.9 of a core at the base rate; stopped |
| The same, forgetting idle programs after 60 s instead of 1,800 | 1 | Kept up at 0.2 of a core until the first peak. Fell behind at about 1,000 live programs, and had 2,400 when stopped |
| 4 routers of 4 engines, `global_queue` | 4 | Fell behind in the first peak |
| The same | 2 | Three of the four fell behind by the second peak |
| 16 routers of 1 engine | 4 | At most 0.16 of a core each. Finished every program. Short p99 slowdown 7.44 |

"Fell behind" was read from `/scheduling/diagnostics`: observations of the engines were 19 to 240 s
old instead of under one, and the router counted 60 to 80 requests in flight on an engine that ran
about 10. `perf` put half of the samples in `repair_capacity` and `capacity_plan`, and most of the
rest in string comparisons and hashing. The router used at most one core. On a quiet machine it would
have lasted longer; whether it would survive the peak there is not known.

Reporting the first row as its score would have been a faked gain. With `global_queue` off, which is
its default, engines are scheduled independently, so a router per engine has the same policy at a
fraction of the CPU. That deployment is a real competitor: it finishes everything, with a mean
completion time near that of plas. Its recommended `global_queue` was never measured to the end, and
no other setting was tuned.

## A live slowdown measures the machine too

Every stall of the client, the scheduler or the disk is multiplied by the time scale, and the p99 of
programs that take seconds is made of exactly those stalls.

| plas, live | Time scale | Short p99 | Simulated | Latest start of a program, wall s |
|---|---|---|---|---|
| Seed 701, an earlier policy | 8 | 4.07 | 2.71 | 3.0 |
| Seed 701 | 4 | 7.66 | 2.73 | 18.2 |
| Seed 702 | 4 | 5.54 | 2.72 | 7.6 |
| Seed 703 | 4 | 6.76 | 2.72 | 11.5 |
| Seed 701, the client in its own session, load average falling from 66 to 22 | 10 | 3.87 | 2.73 | 2.1 |

The runs at time scale 4 should have been the best and were the worst, by my own mistake. Linux
shares CPU among sessions first (`sched_autogroup_enabled`), and all my clients were in one session.
Starting 32 more of them starved those that were running: the worst minute of seed 701 is the minute
of that start. The peers' clients were in that session too, so their figures are also too high, by an
unknown amount. Run each client with `setsid`, or on a quiet machine.

No live run was free of stalls, so it is not established that stalls explain the whole gap to the
simulation. The medians and mean completion times are 8 to 18% above the simulated ones.

## CPU per call

| Prompt | First run: sglang-router, plas chat, µs | Last run | Ratio |
|---|---|---|---|
| 2k | 1,235 and 582, at 1,400 calls/s | 636 and 412, offered 2,500 | 0.47, then 0.65 |
| 60k | 3,031 and 1,519, offered 500 | 2,073 and 986, offered 800 | 0.50, then 0.48 |

plas became cheaper between the two, and the ratio at 2k still got worse: sglang-router gains more
from being busy. The first run met the goal only because its rate was low. Two Tokio threads instead
of 32 did not make sglang-router reliably cheaper (960 against 760 µs at 2k, 2,930 against 2,900 at
60k), so it keeps its default.

At 2k a conversation has three calls, so plas pays for admitting and finishing a program on every
third call, which a stateless router does not. [gateway-call-path.md](gateway-call-path.md#cpu-per-small-call)
lists what was then tried.

Those runs were on an overloaded machine, which makes sglang-router cheaper per call. With the whole benchmark
at 2k on 5, 8 and 11 cores of its own, it took 725 to 943, 1,025 to 1,057 and 969 to 998 µs, while plas hardly
changed. So the fall of the ratio from 0.65 to 0.46 has two causes. The earlier plas took about 540 µs, which
would be 0.55 under the present conditions; only the rest is due to the code.

## plas again, with CPU to spare

At d090b9e, time scale 10, two replay workers, SQLite on tmpfs and a load average of 13 to 36, seeds 701 to 703
gave a short p99 of 2.87, 2.86 and 2.85, against 2.73, 2.72 and 2.72 simulated. The earlier gap was therefore
most likely the starved machine. The peers were not run again under these conditions.

## All systems on machines with spare CPU

On VMs of 6 or 8 cores, seeds 801 to 803, plas at 7032e8c scored 2.41 to 2.42. The peers' engines and client
were those of 35c150a. sglang-router scored 68 to 76, and a vllm-router per engine 6.1 to 7.2, so the starved
machine had inflated the peers far less than it had plas.

- A single vllm-router collapsed here too, at real speed and with half of the machine idle.
- Lowering the capacity is the largest gain of our ThunderAgent baseline, so vllm-router got the same chance.
  75% instead of 95% changed its p99 by -7% to +5%.

## Fresh seeds on one machine

Seeds 901 to 903 ran at once on 12 to 13 cores. I had guessed that 7 cores would carry three seeds of both
peers. They were 99% busy in the warm-up's peak, so vllm-router's seed 903 was stopped there, before any score
was known. Its 9.38 on seed 902 is above all its earlier figures, and one run cannot tell the seed from the
machine. Its engines logged no lag; sglang-router's logged 14 warnings.

Halving the batching delays did not raise the CPU ratio at 2k: 0.44 for chat, against 0.46 before. The store's
time rose from 141 to 162 µs per call. These two runs did not alternate.

## Like for like: the same engines and stock requests

The comparisons above gave plas its own engines and `finish`, and the peers FCFS engines without it.
At 16 engines they were 2.45 to 2.47 for plas, 6.3 to 7.8 for vllm-router and 67 to 75 for sglang-router.
Now every system gets the same HTTP servers and `plas replay --no-finish`.

**Dynamo** talks to workers in token IDs, and its mock engine has no cost for a prefill's prefix. A
small worker instead restores the messages from role tokens and calls a standalone engine. Those
engines have no token IDs, so Dynamo uses its LRU model in place of KV events; the cost of that was not
measured. Chunks of many tokens cut ThunderAgent's CPU time enough for time scale 3.

Tuning used 4 engines, seed 1 and one period, on machines that were up to 99% busy. That seed is mild.

| Router | Options | Short p99 |
|---|---|---|
| sglang-router | Defaults; balance thresholds 256 and 3; 32 with cache threshold 0.6; 128 concurrent requests | 13.5; 13.6; 13.2; 13.1 |
| vllm-router | Capacity 95%; 75%; 60% of the cache | 3.84; 3.84; 3.54 |
| vllm-router, 8 engines, seed 2, two periods | 75%; 60%; 45%; 33% | 5.27; 5.33; 6.13; 9.31 |
| Dynamo KV | Defaults; prefill load scale 30; session affinity | 21.6; 16.2; 13.4 |
| Dynamo KV | Scale 30 and `wspt`, queue threshold 0.5; 0 | 8.8; 32.9 |
| Dynamo KV | The same with session affinity | 37.0; infinite |
| ThunderAgent | Defaults | Infinite: it never forgets a program without a final request |
| ThunderAgent | A client patched to send that request: defaults; pause threshold 0.75 | 89; 112 |
| ThunderAgent | 0.5 s interval, idle weight 0.01, pause threshold 0.6; 0.8 | 40.6; 23.8 |
| ThunderAgent | Pause threshold 0.95, idle weight 0.05; 0.001 | 7.8; 8.2 |

The short run misled me about ThunderAgent. With weight 0.05, the full runs on seeds 2001 to 2003 scored
166, 196 and 182 on a saturated machine: 10,000 ended programs then fill much of its capacity. I reran
those seeds with 0.001 and more cores, so they are not fresh for this peer, which favors it.

### What the live runs of plas showed

Seed 2, 8 engines, two periods, before the policy's final defaults:

| Engines | Simulated | Live | Cause of the miss |
|---|---|---|---|
| Built-in | 2.56 | 2.63 | |
| Standalone | 3.80 | 5.03 | The adapter held cached calls behind a paced one: [stock-engines.md](stock-engines.md) |
| Standalone, with that fixed | 2.82 | 3.00 | |
| Stock vLLM, with that fixed | 2.82 | 3.22 | |
| vLLM with the first plugin | 2.56 | 3.53 | Not isolated. The machine's load average was 45, and the workers lost 19 s |
| Built-in, no session header | | 66.6 | See below |

The p99 is on a cliff: about 1% of short programs attain enough service to leave the foreground, and
those have slowdowns of 5 to 8 at the peak.

**Without a session header,** 9,863 programs became 16,607. About 2,500 extra ones are compactions, which
leave no evidence. The rest were branches, because a reply could be continued only once. Each started
with no service and could be rejected. Allowing further continuations took seed 2001 from 37.1, with 10%
rejected, to 2.90 with none.

### The final vLLM runs were short of CPU

I chose time scale 4 to save wall time, although one run had already taken 8 cores at its peak. Each
final run had an 8-core VM, and all were 98 to 100% busy. They need repeating at time scale 2.

| Seeds 2001, 2002, 2003 | Short p99 | Wall seconds that the 8 workers lost | Rejected |
|---|---|---|---|
| plas, stock | 3.91, 6.27, 4.40 | 74, 217, 32 | None |
| plas, plugin | 114, 118, 344 | 191, 59, 1,077 | 12%, 7%, 24% |
| vllm-router | 12.1, 6.78, 12.0 | 121, 27, 103 | None |

Without lag, at time scale 3 and 75% capacity, vllm-router scored 7.36 on seed 2001.
On 32 cores, the plugin scored 2.57 on that seed, with no rejection and 8 s lost. To fit the time, that run omitted the
arrivals of the first 1,440 s, which precede the warm-up's peak, and stopped 440 s after the last arrival.

Lag does not explain everything. On seed 2002, the plugin's run began to reject with 300 waiting calls,
and the stock run, with more lag in all, did not with 410. My untested guess is that the adapter's fit
underestimates a plugin server's speed: it gets no prefill samples, and counts a paced prefill only when it ends.

### CPU per call, again

On an idle 7-core VM, with alternating runs at 2k tokens, version 0.1.0 took 330 to 341 µs per chat call,
and the code with program inference, usage and histograms took 437 to 478 µs, and 400 to 422 µs after further work. I did not isolate the causes. sglang-router
took 641 µs there, against 1,204 µs on the 11 cores of the earlier table, whose ratios were 0.33 to 0.42.
In one full run on that VM, the native API had ratios of 0.65, 0.35 and 0.41 at 2k, 60k and 250k, and streams had 0.67, 0.43 and 0.48.

## The published runs of release 0.2.0

Each run replays `swing` at load 0.55 on 8 engines, live: one warm-up period and one scored. The client
sends chat completions with a session header and no `finish`. plas has default settings. Seeds are
2001, 2002 and 2003, on AMD EPYC VMs. No program is rejected unless stated.

| Engines | Router | Short p99 | Short p50 | Time scale |
|---|---|---|---|---|
| Standalone | **plas** | **2.70, 2.76, 2.79** | 2.0 | 6 |
| | vllm-router 0.2.0 | 4.91, 5.58, 6.50 | 2.4 | 6 |
| | Dynamo 1.6.1, KV router | 15.4, 17.4, 22.0 | 7.1 | 3 |
| | sglang-router 0.3.2 | 64.7, 67.9, 73.8 | 24 | 6 |
| | Dynamo, ThunderAgent | 110, 114, 107 | 6.0 | 3 |
| Built-in | plas | 2.49, 2.51, 2.56 | 1.9 | 6 |
| | plas, with `finish` | 2.48, 2.48, 2.47 | 1.9 | 6 |
| | plas, `--no-session-id` | 2.87, 3.15, 9.80 (2.6% rejected) | 2.1 | 8 |

`plas simulate --stock-engines --no-finish` predicts 2.64, 2.64 and 2.74 for the first row.
Dynamo's runs stopped at 6,000 s and sglang-router's at 9,600 s, with programs unfinished.

`--vllm PROGRAM` selects [vLLM with a sleeping worker](../docs/vllm.md#vllm-without-a-gpu). On 8
servers at time scale 2, plas 0.2.0 scored 2.72 and 2.91 on two seeds. vllm-router scored 7.36 on one
seed at time scale 3. Time scale 4 saturates 8 cores.

CPU per call of release 0.2.0, in median µs of three runs on 7 cores. Release 0.3.0 was measured again only at 2k
tokens, in [gateway-call-path.md](gateway-call-path.md).

| Prompt tokens | sglang-router | Gateway and scheduler | Ratio | Store |
|---|---|---|---|---|
| 2k | 582 | 420 | 0.72 | 150 |
| 60k | 2,053 | 888 | 0.43 | 384 |
| 250k | 5,839 | 2,687 | 0.46 | 1,483 |

## Claude Code sessions over a shared KV store

The results are in [the manual](../docs/peer-benchmarks.md#claude-code-sessions-over-a-shared-kv-store). The 18 runs checked 778,000 answers. They took one router
each, and started up to 16 minutes apart, so that their peaks would not coincide.

### The window

I first planned one period, to halve the time. But programs last for many minutes, so a first period offers 56% of the nominal load, and the second 95%.
The drain of the simulations, 20,400 s, is too long for a live run. Dropping unfinished programs would reward starvation, and counting them as infinite would fail a quarter of the short ones
for their tool delays. So the score takes the short programs for which three times `alone_s` fits before the stop.

### Tuning

Each row is one run on 8 engines, seed 1 and the first period, at 10 or 12 times real speed. The nominal loads of 0.4 and 0.7 are therefore about 0.23 and 0.40, and both have a p99 of
a few programs. Some programs were unfinished in every run at 0.7, so its column is the goodput.

| Router | Options | Short p99 at 0.4; floored | Goodput at 0.7 |
|---|---|---|---|
| vllm-router | `least_load` (kept) | 5.80; 2.64 | 66.7% |
| | The same with soft session affinity | 11.4; 3.62 | |
| | `consistent_hash` | 19.5; 3.67 | |
| | `cache_aware`, balance thresholds 4 and 1.2 | 13.4; 4.29 | |
| | Program scheduling, bound by tokens, with the global queue | 14.1; 4.02 | 57.5% |
| | The same without that queue, and a capacity of 83% of the cache at 0.4 and 125% at 0.7 | 9.55; 3.43 | 59.8%, with much steal time |
| Dynamo KV | Prefill load scale 30, `wspt`, queue threshold 0.5 (kept) | 5.87; 2.27 | |
| | Defaults | 7.66; 2.28 | 61.7% |
| | Prefill load scale 0.2 | 6.59; 2.43 | |
| | Overlap credit 0.2, with scale 4 at 0.4 | 6.38; 2.33 | 60.0% |

A store makes a move cheap, and no form of affinity beat the least load. Dynamo's settings hardly differ, and the kept one was not tuned for load 0.50. There it left
30, 0 and 2 scored programs unfinished. Not run: Dynamo's ThunderAgent scheduler and session affinity, and the policies of both routers that need KV events with token IDs.

**Two rounds of Dynamo's tuning measured the machine.** They gave medians of 3 to 5 instead of 1.2. Its frontend needs about 25 ms of CPU time per call, mostly for tokens, and Linux gave
its session one fair share of a VM with a load average of 100 and up to 41% of steal time. A process's nice value does not count between sessions, so the later runs set that of each session (`/proc/PID/autogroup`).
With a tokenizer cache of 4 GiB, a frontend grew to 14 GB.

| CPU time of the router at 0.50, ms per call | plas, with its store and adapter | Dynamo's frontend | vllm-router |
|---|---|---|---|
| Idle time included | 18 to 19 | 27 to 29 | 4.3 to 4.6 |

Dynamo's worker passes chunks of 256 tokens, and the others get one every 100 ms.

### Where live and simulated differ

| Cause | Evidence |
|---|---|
| Commits before a turn's first call | Six instead of one: [turn-latency](turn-latency.md). These runs had the first three of its four changes |
| The remaining delay of a call | Turns of under a second took a median of 52 to 74 model ms longer. Adding that to each simulated call gives 3.22, 2.63 and 2.85 at 0.50, and 1.97, 2.21 and 1.92 at 0.25 |
| One stall of the VM | It lasted about 25 s, and fell into the scored peak of seed 4102, where 12 of the 22 programs above 3 arrived within 26 model seconds. Without the arrivals in any 10 s in which the engines lagged over 100 ms, the scores are 3.17, 2.88 and 2.72 at 0.50, and 1.87, 2.10 and 1.86 at 0.25 |
| The pacing of output | None: by the trace, a stream's end is read at once |

So the delay and the stall explain the gap to within 10%. Learning and session inference were not tested apart: the simulation learns the tiers by the same code.
The raw scores miss the goal of 10% on three of the six runs. That exclusion moves the peers' scores little, apart from vllm-router's 5.01 to 3.29, and its 77 to 59.

plas then ran load 0.50 again at e3709714, which has the fourth change and a newer placement. The time scale was 3, and the stall fell into the warm-up.

| Seed | Live | Simulated | Gap | Median delay of a turn under a second, model ms | Simulated with that delay |
|---|---|---|---|---|---|
| 4101 | 3.00 | 2.74 | 9% | 86 | 2.92 |
| 4102 | 2.81 | 2.64 | 6% | 85 | 2.80 |
| 4103 | 3.17 | 2.79 | 14% | 95 | 3.03 |

That delay is still about 30 ms of wall time, so the fourth change shows no gain here: the time scale already divides the commit interval that it avoids.
What stands in the way is that delay, of which about 20 ms also occur on an idle fleet, times the time scale. A run at real speed takes 90 minutes, and was not made.

### The final policy

plas ran the same six files again at 36ecced6, at time scale 2. The peers did not, since neither they nor the files had changed. The machine's load average was
60 to 130, but at nice -10 the engines' loops lagged by only 0.7 ms on average and at most 54 ms, and the VM did not stall. Part of the gain is therefore the machine's.

| Load | Before | At 36ecced6 | Simulated | Calls before the stop |
|---|---|---|---|---|
| 0.25 | 1.87, 2.08, 2.30 | 1.88, 1.89, 1.59 | 1.50, 1.78, 1.63 | 11,999; 13,779; 12,758 |
| 0.50 | 3.17, 5.13, 3.30 | 2.66, 2.81, 2.90 | 2.97, 2.50, 2.65 | 22,133; 24,919; 24,018 |

With about 1,200 scored programs, the p99 is the twelfth worst, which explains why a live run can beat its own simulation.
In the earlier runs at 0.50, plas completed 4 to 6% fewer calls than the peers before the stop, because it defers long programs.

The manual no longer has the CPU time of an unstreamed call of 2,000 tokens, which was measured on 0.4.0: 694 µs in sglang-router, against 635 µs
in the gateway and scheduler plus 269 µs in the store.

The synthetic runs were repeated at 720410fe, under the same load. On 8 standalone engines plas scored 3.14, 2.95 and 2.65, where 0.4.0 had 3.13, 3.02 and 2.74.
`measure_peak_failure.py` gave 3.01, 3.20 and 3.19, **worse than 0.4.0's 2.70, 2.88 and 2.76** on a quiet machine. The clients lagged by up to 0.8 s, and three quarters or more of the
slow programs arrived in the two minutes with a takeover. In the simulation, the same faults give 2.44 to 2.46 on both versions. Side by side with a period of 480 s, 0.5.0 scored 2.71, 2.83 and 2.86,
and 0.4.0 2.67, 2.79 and 2.79, with takeovers of 0.9 to 1.1 s against 0.8 to 1.1 s. So the machine's load is the probable cause of most of the gap.
