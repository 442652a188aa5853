# What the correctness fixes of 0.6.0 cost

## Throughput

Release 0.5.0 (22118884) and abf9640b ran alternately on an idle machine with 32 AMD EPYC cores, three runs each:

```sh
plas bench --duration-s 15 --warmup-s 5
plas bench --mock-servers --api messages --duration-s 15 --warmup-s 15
```

| Figure | 0.5.0 | abf9640b |
|---|---|---|
| 4,000 native calls/s: CPU per call, µs | 870, 884, 919 | 959, 909, 901 |
| Added latency p50, ms | 20.4, 19.8, 22.2 | 26.5, 22.3, 22.7 |
| Added latency p99, ms | 44.5, 40.4, 41.7 | 46.5, 48.4, 39.9 |
| 300 streams/s: CPU per call, µs | 5,088, 5,144, 4,647 | 5,215, 5,383, 5,770 |
| Added latency p50, ms | 35.8, 39.4, 35.3 | 39.2, 37.3, 40.3 |
| Added latency p99, ms | 162, 148, 173 | 135, 174, 137 |

The median CPU time rose by 3% for native calls, which is within 0.5.0's range, and by 6% for streams, which is not. No profile
has attributed that yet. [eligibility](eligibility.md) has the simulated slowdowns, and
[retries-without-ids](retries-without-ids.md) the cost of the probe.

## The bounds of events, commits and frames

0.5.0 and efa3be19, which also has the faster [call path](call-path.md), ran in the same way, with 12 s of measurement each. The newer benchmark also sends a proxy's headers.

| Figure | 0.5.0 | efa3be19 |
|---|---|---|
| 4,000 native calls/s: CPU per call, µs | 982, 876, 854 | 959, 925, 985 |
| Added latency p50, ms | 28.3, 19.9, 17.9 | 28.5, 26.3, 30.3 |
| Added latency p99, ms | 62.5, 37.4, 31.2 | 58.8, 46.2, 58.6 |
| 300 streams/s: CPU per call, µs | 5,185, 4,971, 5,081 | 5,570, 5,618, 5,531 |
| Added latency p50, ms | 86.3, 66.4, 60.9 | 41.6, 43.2, 42.6 |
| Added latency p99, ms | 207, 334, 116 | 123, 298, 176 |

The median CPU time is now 9% above 0.5.0's for native calls and 10% for streams, so these changes added about 6% and 4%. A native call's median latency rose by 9 ms.
[idle-cost](idle-cost.md#a-second-attempt) divides the time of a stream.

## The policy

The target is a short programs' p99 slowdown within 3% of 0.5.0's. **`mixed-models` misses it on one seed of three; the other workloads meet it.**
Both versions simulated the same files on 16 engines, for four periods. The seeds are 7741, 7742 and 7743, which chose no constant.

| Workload | 0.5.0 | 733136fb | Change |
|---|---|---|---|
| `swing` at 0.60 | 2.55, 2.63, 2.57 | 2.54, 2.61, 2.57 | 0%, −1%, 0% |
| Claude Code at 0.50 on `shared-cache-ssd`, with `--stock-engines --no-finish` | 2.63, 2.79, 2.73 | 2.63, 2.61, 2.80 | 0%, −6%, +2.6% |
| `rollouts` at 0.60 | 2.80, 2.78, 2.82 | 2.81, 2.81, 2.81 | 0%, +1%, 0% |
| `mixed-models` at 0.60 | 2.90, 8.45, 2.81 | 2.90, **50.5**, 2.82 | 0%, **+500%**, 0% |
| Its programs that were rejected at least once | 0.25%, 1.00%, 0% | 0.42%, 3.32%, 0.02% | |

The other workloads reject no interactive program, and their mean completion times stay within about 1%. On seed 7742, a peak overloads `mixed-models` on both versions. Once over 1% of the
programs are rejected, their waits set the p99. Goodput falls from 0.983 to 0.964 there, and the mean completion time rises from 330 s to 339 s.

No run has attributed the further rejections. The candidates are the [expected service that counts as backlog](fixed-bound.md#fan-outs-that-admission-did-not-see) after a rejection,
and the rule for [linked models](fixed-bound.md#linked-models). Both remain, because they fix stalls.

The simulator also takes 13 to 34% more CPU time per call than 0.5.0's, most for Claude Code. The machine was loaded.

Two costs lie outside these workloads, each from one run of an earlier commit. Claude Code on `tiered-cache` went from 2.21 to 2.32, and `swing` at 0.68 on 3 engines from 1.0% to 2.3% of rejected programs.

## Zone cuts

With 09800773, two runs of stock SDKs on two replicated cells had 24 cuts of a zone, of 3 to 7 s each, and 13,801 requests on the
servers. No interactive call ran again on a healthy server outside the zone. A model had seen 28 such reruns in 18 cuts on 0.5.0.

## Formats

Protocol 6 adds fields whose loss only restores the behaviour of 0.5.0. The format test required a gate for every field, which would
have withheld fixes such as the check of a dispatch's model until the finalization. `DROPPABLE_FIELDS` now exempts such a field, for
a stated reason that no test verifies. A new message or value still needs its gate.

Two proposed fields would have moved released ones, which the snapshot caught: a subclass's fields follow those of its base, and
msgspec encodes keyword-only fields last.
