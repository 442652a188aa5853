# Planning an hour of traffic for 200 engines

`plas workload generate swing --engines 200 --duration-s 3600` has 2,844,488 calls. The search of 0.2.0 ran rounds of
four sizes until a single engine separated a miss from a pass, and printed nothing without a terminal.

Until the decision, all figures are single runs on a shared 32-core VM with a load average of 20 to 40.

## The limit

One of four shards takes 244 to 272 s of CPU time, so a fleet takes about 1,050 s. Five minutes on 32 cores allow
about nine fleets, and at the default shard count only one round. The answer's own default is three shards, which
would take over five minutes each.

## Options

| Option | Result |
|---|---|
| One shard of 44, 47 or 53 engines, for fleets of 176, 188 and 212 | p99 of 2.87, 2.44 and 2.38, in 244 to 266 s |
| One shard of 15 or 16 engines, for 180 and 192; two samples each | 2.93 and 3.03; 2.44 twice, in 86 to 93 s |
| One shard of 8 to 10 engines for each of 28 sizes | 176 misses and 184 meets a target of 3; the estimate is 185. 1,014 s of CPU time in all |
| Stopping a shard whose slow programs exceed 1% of the fleet's short ones | Samples that miss end after 30 to 40 s, and overloaded ones never drain their backlog. Every sample above had it |
| All of the workload on 175 engines in six shards | 3.09, in 214 s on six cores and 1,131 s of CPU time. 180 engines gave 2.75, in 936 s of CPU time |
| Splitting the hour into slices | Not built: long programs carry load for half an hour, so a slice would be optimistic |

The first search of 0.3.0 tried five sizes in six shards each. It was projected at 275 s, and 490 s with a second round.

## Decision: reuse shards between sizes

Shards share nothing, so with a fixed shard count a fleet between two multiples of it consists of their shards. Simulating
two multiples therefore decides every size between them exactly. Small workloads keep the default shard counts.

These runs of the whole command had 32 quiet cores (AMD EPYC), and a later policy than the figures above.

| Shards and sizes per round | `--slowdown` | Answer | Reading and samples, s | Round, s | Total, s |
|---|---|---|---|---|---|
| 9 shards, 3 sizes | 3 | 152 | 69 to 78 | 124 to 147 | 198, 211 and 231 |
| 13 shards, 2 sizes (kept) | 3 | 156 | 83 | 107 | 196 |
| 13 shards, 2 sizes (kept) | 2.5 | 177 | 59 | 99 | 164 |

Every run needed one round. A second one, which covers 26 further engines, would give about 265 to 305 s with 13 shards,
and 320 to 380 s with 9. That is a projection. The cost of small shards is an answer that errs high: 147 engines in the
default three shards also meet a target of 3, with 2.96, in a simulation of 488 s on the busy VM.
