# Real servers behind write-ahead accounting

**Problem.** A simulated engine stops at its grant, pauses when its lease ends and preempts at any
step. An OpenAI-compatible server does none of these, and P3 and P5 still have to hold.

## Bounding a request before it is sent

| Option | Verdict |
|---|---|
| Four bytes per token, as the gateway counts | Not a bound. `"a b " * 2000` is 2,000 tokens by that rule and 4,031 on llama.cpp with SmolLM2's template |
| Ask the server's `/tokenize` | Exact, but its form differs by server, and it sends every prompt twice. Not built |
| One token per byte, plus an allowance for the template (chosen) | Needs no request. About four times too high, which matters only until the response reports `usage` |

The first version measured tool definitions by printing them as indented JSON. Indentation grows
with the square of the nesting depth, so a hostile schema could have filled the adapter's memory. It
now counts their compact size three times.

A cancelled or preempted request keeps its bound as its charge: 240 KB of prompt is bounded at about
12 s of service, against 1.3 s for its real cold prefill. vLLM and SGLang can send `usage` with every
chunk (`continuous_usage_stats`), which replaces the prompt's bound by its true size.

## Preemption

| Option | Verdict |
|---|---|
| Rely on `priority` | It cannot change after submission, and llama.cpp has none. It is still sent |
| Send every call in slices of 256 tokens | Gives exact usage at each slice, but cuts tool calls, grammars and stop strings in every long output. Not built |
| Hold calls in the adapter; abort and continue only for a promoted call (chosen) | Ordinary calls are one untouched request |

## A lease cannot stop a server

Aborting open requests when the lease ends would rerun calls in every scheduler failover. They run on
instead: their grants cover them, and the owner commits one result. The price is duplicate work while
an adapter is cut off.

## Bugs found

- **A retry went to the dead engine.** The test that kills llama.cpp expected two attempts and saw
  three. The host reported the lost attempts before the engine's failure, and the policy placed the
  retry at once, on the engine that held the context. `EngineFailed` now goes first.
- **An aborted response looked complete.** SGLang's protocol has the finish reason `abort`, and the
  adapter mapped every unknown reason to `stop`. It would have committed a truncated answer. Found
  by reading SGLang's `protocol.py`; it is now a lost attempt.
- **A call that fit was failed.** vLLM refuses a prompt plus `max_tokens` beyond its context instead
  of lowering `max_tokens`, and the adapter does not know the prompt's true size. It now repeats the
  request without `max_tokens`. Found in review.
- **Text after reasoning was checkpointed.** A continuation would lack the reasoning. Such text is
  now withheld until the call ends.

## What was checked

On llama.cpp build 9222 with SmolLM2-135M-Instruct: a final assistant message is continued and not
echoed, `usage` has `cached_tokens`, `/v1/models` answers 503 while loading and states `n_ctx`, and
an oversized prompt is refused. With one slot and a threshold of 3 s, a promoted call displaced
a stream of 400 tokens at its 256th, and the stream went on to equal its committed result. The wait
was 47 s, because the loaded CPU made 5 tokens a second: on a slow server the quantum sets the bound.
A stopped server left its shard after 10.1 s. The model is too small to call tools, so tool calls ran only against
the mock.

vLLM and SGLang were not run, as there was no GPU. Their fields were checked against their source:
vLLM handles a lower `priority` first, and some versions answer 400 to a nonzero one without
`--scheduling-policy priority`; SGLang has `priority`, `cache_salt`, `continue_final_message`,
`continuous_usage_stats` and `max_model_len`.
