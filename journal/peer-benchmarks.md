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
