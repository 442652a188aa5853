# Learning a server's tiers

## Problem

Deadline placement needs to know whether a context that one server made hits on another, and how long it then loads. The
prototype had those values as flags. The adapter also seemed to double every policy's short p99 on `shared-cache-ssd` at load 0.25.

## The doubling was noise

The guess was that the adapter paces a load as a cold prefill. Without pacing, seed 1 got worse: 5.62 against 4.67 for `fcfs`. My second
guess was the calibration, because disabling it took `plas` from 4.48 to 2.34. More seeds refuted that too. Cells are the short p99 and the
share of short programs above a slowdown of 3, over four periods with the placement of 0.4.0.

| Seed | `fcfs` | Behind the adapter | `plas`, old adapter | `plas`, this adapter |
|---|---|---|---|---|
| 1 | 2.28, 0.68% | 4.42, 1.18% | 4.48, 1.24% | 3.12, 1.11% |
| 2 | 2.76, 0.80% | 2.61, 0.93% | 2.97, 0.99% | 3.86, 1.18% |
| 3 | 2.56, 0.88% | 2.79, 0.82% | 2.45, 0.70% | 3.16, 1.01% |
| 4 | 4.60, 1.24% | 2.88, 0.99% | 2.77, 0.99% | 4.50, 1.86% |

About 1% of these programs wait behind a cold prefill of several seconds, so the p99 falls on either side of a step. Over single calls,
`fcfs` has the same distribution with and without the adapter. The last column is, if anything, worse; I did not find out why, because
that placement no longer runs over a store. On `tiered-cache`, where it does, the shares are 2.9% and 4.0% with both adapters.

The calibration was wrong nevertheless. It took each load for a very fast prefill, so the servers' fitted speed was 1.94 ± 0.44
instead of 1.

## The evidence

| Source | Why it is or is not used |
|---|---|
| `cached_tokens` of a response | Used. vLLM and SGLang both include loaded tokens, with every connector, and it belongs to one context of known age |
| The delay beyond the cost model | Used. It is the cost that a call really pays, also for lookups and for two hops. It replaces `cached_tokens` where a server omits them |
| KV events | Only for evictions from a server's own host memory, as before. vLLM's file store and Mooncake announce no removal, and Mooncake names its medium `cpu` |
| `/metrics` | Not used. `prompt_tokens_cached_by_source` and the connectors' transfer times are sums over all requests, differ by connector, and do not say which server made a context |
| Probes at enrolment | Not built. They cannot test old contexts, and need a peer on another host |

Only the shard knows that another server has seen a prefix, so each dispatch says how many tokens that is, how old they are, and whether this server
had them. A tier is never named: flash is whatever makes old contexts slow. Local and shared contexts are timed separately, because vLLM
serves the first from host memory and the second from storage.

The load time is a weighted median, with weights from the error of the prediction, so a wait in the server's queue does not move it.
In simulation it is 3.0 to 3.5 µs per token against a true 2.9 plus 5 ms per load. The younger half of the samples decides whether a tier works, because a full store
also misses old contexts.

With a learned tier and no events of host memory, as on SGLang, the adapter reports no eviction. On `tiered-cache` at 0.20, seeds 1 to 3 then score
2.45, 4.16 and 5.72, against 11.5, 11.3 and 12.1 if it reports those of the device. Work beyond the minimum falls from 0.11 to 0.03 of the engines' time.

## The cost model, by change

| Change | Input | Before | After |
|---|---|---|---|
| Samples with a load are left out | Claude Code at 0.25: speed | 1.94 ± 0.44 | 1.08 ± 0.09 |
| An unstreamed prefill counts as it advances | The same | 1.08 ± 0.09 | 0.98 ± 0.04 |
| Reported cached tokens correct earlier samples | The same, if the shard knows only parents | 1.21 ± 0.17 | 1.00 ± 0.05, with the rows above and the next two |
| Attention has its own factor | Prompts of up to 200k tokens, linear term at 0.3: a prefill of 20k over the truth | 1.84 | 1.19 |
| A stream's sample ends when a prefill does | The same prompts, streamed, at speed 0.2: a step over the truth | 3.07 | 1.01 |
| Outputs count as context | Outputs of up to 32k tokens: speed | 0.61 to 0.68 | 0.99 to 1.00 |

The correction comes when a request ends, so it fails if nearly every request is an unexpected load: such a test gave speeds of 1.9 and 3.9.
After a takeover, only the first call of a returning turn is unexpected.

`swing` at 0.55 on 8 stock engines, seeds 2001 and 2002, scored 2.55 and 2.53 before all this, and 2.54 twice after it.

vLLM counts a loading request as waiting. The adapter took that for a full server, and would have lowered its slots and aborted streams.

## Rules for prefills that failed

A stock server prefills at full speed, and its decoding calls get one token per chunk. Cells are the short p99 of Claude Code at 0.50 with deadline placement,
over four periods. Seed 11 ran with an earlier version of that placement. `experiments/learned_tiers/prefill_rules.py` has the rules.

| Rule | Seed 11 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| None (kept) | 2.88 | 3.62 | 2.85 | 2.52 | 2.70 | 2.41 |
| Hold a prefill while it would make another call late | 2.85 | 3.07 | 3.13 | 2.76 | 2.58 | 2.48 |
| vLLM's `--long-prefill-token-threshold 2048` | 2.64 | 3.23 | 3.12 | | | |
| The same with 1,024 | 2.93 | | | | | |
| 2,048, and `--prefill-schedule-interval 4` | 4.13 | | | | | |

Placement already keeps long prefills away from calls without slack. The remaining tail is loads from flash for outputs of a few tokens, which no order
avoids. Aborting and resending a prefill was not built, because an aborted request is charged its whole bound.

One part of the tail was an error of the simulator. Its store got a context only at the end of the call, so a turn that overlapped its predecessor recomputed the
history. On real vLLM, a second server loads a prompt while the first still decodes. With that fixed, and placement expecting it, seeds 1 to 3
went from 3.13, 2.82 and 2.52 to 2.50, 2.47 and 2.58.

## Live runs

`experiments/learned_tiers/compare_live.py` replays streamed Claude Code sessions on `shared-cache-ssd`, and simulates the same file. Each run was made once, on a
32-core machine with a load average of 30 to 50. Both sides stop early, so only the short programs that both have finished count.

| Servers | Load, seed, time scale | Programs | Live p50, p90, p99 | Simulated | Learned µs per token, shared |
|---|---|---|---|---|---|
| 8 standalone | 0.45, 21, 4 | 703 | 1.22, 1.71, 2.77 | 1.18, 1.53, 2.23 | 3.1 |
| 16 standalone | 0.50, 23, 2 | 1,201 | 1.26, 1.74, 2.80 | 1.23, 1.64, 2.41 | 3.0 |
| 4 vLLM, files on a shared disk | 0.40, 22, 2.5 | 168 | **2.53, 14.4, 96** | 1.16, 1.48, 2.12 | 15 |
| 4 vLLM, files in memory; only the arrivals from 1,400 to 2,400 s | 0.40, 22, 1 | 130 | 1.21, 1.60, 6.26 | 1.18, 1.55, 4.99 | 5.3 |

A live call of under 2 s takes about 0.1 model seconds longer, which is 35 to 50 ms of wall time on standalone servers and 150 ms on vLLM. The simulator has
no such cost for bodies of 400 KB, and the p99 is set by calls of a few tenths of a second.

In the third run, vLLM's file tier read 4 MB/s at the peak, its lookups took up to 30% of its scheduler's time, and each worker fell 76 to 107 s behind. The servers'
logs showed that, and plas reported the store as slow six times, and as usable again afterwards. That run says nothing about the policy, but it shows that the file tier
costs CPU time in the process that schedules the steps.
