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
