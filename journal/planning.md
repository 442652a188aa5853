# Planning an hour of traffic for 200 engines

`plas workload generate swing --engines 200 --duration-s 3600` has 2,844,488 calls. The search of 0.2.0 ran rounds of
four sizes until a single engine separated a miss from a pass, and printed nothing without a terminal.

All figures are single runs on a shared 32-core VM with a load average of 20 to 40.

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

Smaller shards need a few percent more engines, so the estimate errs high, and the search tries five sizes from 9% below it
to 3% above it. Their 30 shards are one round on 32 cores. The reported size has always passed on the whole workload, with the
reported shard count. Small workloads keep the exact search.

Adding the parts gives 14 s of reading, about 45 s of samples and 215 s of fleets: 275 s and at most 6,700 s of CPU time.
That is a projection, not a run on 32 cores. If all five sizes pass or miss, a second round adds 215 s.
