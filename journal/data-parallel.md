# Data-parallel ranks

## Problem

vLLM and SGLang can run several ranks behind one port, each with its own prefix cache. plas saw one engine with the sum of the
caches, and the server's balancer sent a follow-up to any rank.

## What the servers do

Read in vLLM 0.33.0 and SGLang 1.0.2, and run with two ranks on a CPU.

| | vLLM | SGLang |
|---|---|---|
| Selects a rank | `X-Data-Parallel-Rank` | The same header |
| Its value | An index among the ranks of that API server | The rank |
| A rank beyond the last | 400, `data_parallel_rank 2 is out of range` | 400, `routed_dp_rank=2 out of range` |
| Lists the ranks | The label `engine` in `/metrics`; the keys of `/kv_event_sources` | `internal_states` of `/server_info` |
| Load of one rank | Its label | `/v1/loads?dp_rank=N` |

With `--data-parallel-hybrid-lb`, vLLM's labels are ranks of the whole deployment, so the header has the label's position.
`num_gpu_blocks` is the sum of all ranks in each rank's sample, which the adapter used to add up again.

## Design

`RankClient` presents a rank as a server: it adds the header, and cuts each report down to that rank. Discovery, the gauges, the
circuit breaker and the cache model have no case for ranks, and each rank joins, fails and drains by itself.

- **A probe proves that the header works.** A request for the rank after the last must fail. If it succeeds, a proxy or an older
  server ignores the header, and per-rank gauges would show a working rank as idle. The server then stays one engine.
- **A missing rank is the engine's fault.** After a URL gets a server with fewer ranks, the server's 400 would have failed the client's call.
- **`/metrics` is fetched once for all ranks.** Its size grows with the ranks, so separate requests would cost the API server their square.
- **Engine indexes** are the server's plus a multiple of a prime. They need no allocator, and survive a restart of the host.
- **`--server-concurrency` and `--server-cache-tokens`** were documented for the whole server, so the ranks divide them.

## Options

| Option | Why not |
|---|---|
| A field of the body | Only SGLang has one |
| An option for the number of ranks | Both servers report it, and an elastic server changes it |
| One engine, with a rank chosen by a hash of the program | Placement could not balance the ranks, and one hung rank would remove all |
| One URL per rank, with an external balancer | It still works, but SGLang has no such mode |

## Not verified

Mixture-of-experts ranks step together, so one rank's prefill slows the others. The cost model treats them as independent, and
only a GPU can show what that costs. Data-parallel attention, several machines and elastic scaling were not run; a mock covers
the labels of the hybrid mode and a change of the ranks.
