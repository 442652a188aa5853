# A scheduler plugin for vLLM, and vLLM without a GPU

**Problem.** From outside a server, the adapter can only delay whole requests. It cannot split a
prefill across steps, preempt without losing output, release a context, or see a recomputation. The
adapter had also never met a real vLLM.

## Running vLLM without a GPU

An out-of-tree platform keeps vLLM's API server, scheduler, prefix cache and KV events, and replaces
only the worker. vLLM's CPU platform was no option: it turns off asynchronous scheduling, and its
step times say nothing about a GPU. The platform's entry points are written to a temporary
directory. In plas's own metadata they would replace the GPU of anyone who installs the plugin.

The cost is per step, not per token: two processes wake up every 4 ms at time scale 3.

| Shortest sleep of the worker | Cores per engine, load 0.55, time scale 3 | Short p50 of a 300 s run |
|---|---|---|
| None | 0.73 | 1.36 |
| 25 ms | 0.43 | 1.38 |

I chose 16 ms, to keep the jitter of the adapter's samples small. At time scale 4, an engine then
takes 0.5 cores at the base rate and 0.9 at the peak.

## The plugin

It subclasses vLLM's scheduler and decides, before each step, which requests start and how many
tokens each prefill gets. Rewriting `schedule` would have meant copying 1,100 lines.

- **Channel.** vLLM's endpoint plugins need an allowlist variable on the server, so options travel in
  `vllm_xargs` and reports in `kv_transfer_params`. A release waits for the next request, which is
  also when the next blocks are needed.
- **Preemption loops.** Requests start strictly in rank order, and a victim ranks after the request
  that it yields to. It cannot restart first, so it cannot be preempted again for that request.
- **Grants.** vLLM recomputes a preempted request's evicted blocks, which `usage` does not show. The
  plugin counts them, and aborts a restart that its grant does not cover.
- **Wait timeouts** are the plugin's. The adapter cannot tell a preempted request from one whose tool
  call parser withholds output, and would have to charge an aborted one its whole grant.
- **Invalid options** fail their own request with status 400. An exception in the scheduler would
  end the server.
- **Deferred prefills.** The first version started each admitted request with one token, to pin its
  prefix. vLLM matches a prefix only once, so siblings of an evicted parent would each recompute it.
  Now only a mostly cached request is pinned.

## Why it left the product

With 8 servers on 8 cores at time scale 2, stock vLLM scored 2.72 and 2.91. The plugin scored 4.45,
and rejected 24% of the programs on a machine that was short of CPU. It was to stay only if it beat
stock on three seeds, also on servers 30% slower than the model. All runs below use 0.2.0.

**The first guess was wrong:** an unmeasured step overhead costs almost nothing. Built-in engines
stand for the plugin in simulation: `swing` at 0.55, 8 engines, two periods, no `finish`, stopped at
6,000 s. Cells are the short p99 of seed 2002, and of 2001 where there are two.

| Engines | Pacing in each step | Stock |
|---|---|---|
| As the model | 2.42, 2.41 | 2.61, 2.62 |
| The policy assumes 0.77 times the overhead; 1.3 times | 2.43, 2.41; 2.42, 2.42 | |
| Overhead of 10.4 ms, measured; unmeasured | 2.67; 2.75 | 2.81 |
| Overhead of 12 ms, measured; unmeasured | 3.10; 3.01 | 3.03 |
| The policy assumes 0.83 times the overhead, 1.7 times the prefill and twice the cost of a sequence | 2.62, 2.63 | |
| The policy assumes speed 0.8 | 2.54, 2.52 | |
| Speed 0.92 | 3.34 | 3.27 |
| Speed 0.87 | **395, 19% rejected** | **4.17, none rejected** |
| Speed 0.77 | 30%, 26% rejected | 18%, 7% rejected |

Exact pacing gains 0.2, and only on servers as fast as the model. The gain is gone at 8% less speed.
At 13% less, exact pacing rejects a fifth of the programs, while the adapter's looser pacing lets
short programs slow down and rejects none. Dividing the shard's estimate of a call's time alone by
the engine's speed did not help (474, 21% rejected).

Four real runs shared one busy 32-core machine: seed 2002, 2 servers each, time scale 3, one period,
scored from 600 s and stopped at 3,300 s.

| Servers | Short p99 | Rejected | Wall seconds that the workers lost | Fitted speed |
|---|---|---|---|---|
| Stock | 3.22 | None | 0 | 0.99 to 1.00 |
| Plugin | 88.8 | 5.6% | 21 | 0.76 to 1.01 |
| Stock, 30% slower | Infinite | 4.8% | 0 | Down to 0.68; the truth is 0.77 |
| Plugin, 30% slower | 18.4 | None | 7 | Down to 0.54 |

The plugin thus makes its own server look slow, in two ways. Its engine core falls behind on a
machine where stock's keeps up, presumably because it plans each step in Python. And the adapter's
fit drifts to a speed of 0.76 in the peak, because a paced prefill gives no sample and counts only
when it ends. The wrong fit alone costs the 0.2 that the plugin could gain, and the real slowness
pushes it towards the collapse above. I did not separate the two in a real run. The slower servers
are far beyond capacity at this load, and the plugin's better score there is one small run.

A second attempt needs the server to report its own step times, and a pacing rule that yields
throughput when the server is behind.

```sh
git worktree add ../plas-0.2.0 74a496b
export PYTHONPATH=$PWD/../plas-0.2.0/src
plas workload generate swing --engines 2 --periods 1 --seed 2002 -o swing.jsonl
python journal/experiments/vllm_plugin/compare.py swing.jsonl DIR --plugin --step-time-ratio 1.3 \
  --score-from-s 600 --score-until-s 2400 --stop-s 3300
plas workload generate swing --engines 8 --periods 2 --seed 2002 -o swing.jsonl
python journal/experiments/vllm_plugin/simulate.py swing.jsonl --overhead-ms 10.4 --unmeasured
plas simulate swing.jsonl --no-finish --stop-s 6000 --engine-speeds 0.87
```
