# Real servers behind write-ahead accounting

**Problem.** A simulated engine stops at its grant, pauses when its lease ends and preempts at any
step. An OpenAI-compatible server does none of these, and P3 and P5 still have to hold.

[server-answers.md](server-answers.md) later removed preemption and `stream_interval`.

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
  now streamed without being checkpointed.

## Streams and exact continuations

The first version withheld all output that a retry could not continue, so most real traffic got its
first token at the end. That output now travels as typed deltas, which are never stored.

| Fault | Options | Choice |
|---|---|---|
| A template trims `"):\n   "`, and the model repeats the whitespace | Skip the repeated whitespace, which fails when the model samples other whitespace; or checkpoint only up to the last other character | The second. Trailing whitespace reaches the client one token later |
| Without running usage, deltas were counted as tokens: 7,182 tokens for a limit of 4,000 | Bound tokens by bytes, which cuts the answer short; measure the text with two extra requests; or do not continue | The last. vLLM and SGLang have `continuous_usage_stats`, and llama.cpp has `timings_per_token` |
| Unknown options, such as `structured_outputs` or `min_tokens`, restart in a continuation | List the unsafe options, or the safe ones | The safe ones |

Messages, tools and options are spliced into the body as raw JSON. That keeps unknown fields and key
order, and saves decoding the prompt.

## CPU time per call

`scripts/measure_adapter.py`, 16 standalone engines at real speed, about 63 calls/s, on a busy 32-core
VM. The workload is `steady --engines 16 --load 2.5 --duration-s 60 --seed 5`, stopped at 40 s, and both
versions get `--server-kind=vllm --server-concurrency=128`. At that rate nearly every event wakes a cold process, so all figures are higher than under load.

| Change | ms per call, against the released adapter in the same run |
|---|---|
| Raw JSON, a callback per chunk on httptools in place of aiohttp, reused connections, the prompt and grant in the dispatch; but also KV events and calibration | 4.43 against 7.01 |
| Also `stream_interval`, KV events read every 0.25 s in place of 0.05 s, one zstd context, no probe while tokens arrive, no frame for a status alone | 2.95, 2.75, 2.49 against 5.74, 5.32, 5.22 |
| Also a chunk interval that follows the measured step time | 2.41, 2.46, 2.56 against 5.13, 5.27, 5.41 |
| The same with streaming clients, which need a chunk and a report every 0.1 s | 3.42, 3.49, 3.64 against 5.31, 5.50, 5.63 |

These changes were not timed singly. In profiles of the first two rows, the samples of KV events fell from
168 to 28, of decompression from 81 to 23, of chunks from 370 to 265, and of frames from 114 to 70.

Reusing connections broke llama.cpp: it announces keep-alive and closes the connection after a
stream, so a restarted server was never enrolled again. A reused connection that closes at once
without a byte is now retried, and ends reuse for that server.

## What was checked

On llama.cpp build 9222 with SmolLM2-135M-Instruct: a final assistant message is continued and not
echoed, `usage` has `cached_tokens`, `/v1/models` answers 503 while loading and states `n_ctx`, and
an oversized prompt is refused. With one slot and a threshold of 3 s, a promoted call displaced
a stream of 400 tokens at its 256th, and the stream went on to equal its committed result. The wait
was 47 s, because the loaded CPU made 5 tokens a second: on a slow server the quantum sets the bound.
A stopped server left its shard after 10.1 s. The model is too small to call tools, so tool calls ran only against
the mock.

Later, each assumption was read against the source of vLLM 0.33.0 and SGLang 0.5.21. vLLM also ran,
with a sleeping worker. llama.cpp's rows come from running it, and not from its source.

| Server | Finding | Where |
|---|---|---|
| vLLM | `priority` is documented to fail without priority scheduling, but no such check was found. Discovery tests it, and cannot see that priorities are ignored | `chat_completion/protocol.py` |
| vLLM | No route reports `max_num_seqs`. The cache size is a label of `vllm:cache_config_info` | `config/cache.py` |
| vLLM | Running usage has no `cached_tokens`; only the final chunk has | `chat_completion/serving.py` |
| vLLM | `stream_interval` is per request, and the first and last chunks are not delayed. `reasoning_content` in a history is renamed to `reasoning` | `chat_completion/protocol.py` |
| vLLM | `X-Request-Id` gets a random suffix, so clients may repeat one | `v1/engine/input_processor.py` |
| vLLM | Events are tagged maps in frames of topic, number and payload. The publisher binds only an endpoint with `*` or `::` | `distributed/kv_events.py` |
| vLLM | Events of host memory have by default one hash, no session and a block size of 0. They were read, and never received from a server | `offloading/events.py` |
| SGLang | `/server_info` has the options and `effective_max_running_requests_per_dp`. A higher priority is first unless `schedule_low_priority_values_first` is set, and a priority can get 503 if priority scheduling is off | `http_server.py`, `scheduler.py` |
| SGLang | A continued message must be a string. It is tokenized apart and not trimmed | `serving_chat.py` |
| llama.cpp | `owned_by` is `llamacpp`, and `/props` has `total_slots`. By default four slots share one cache, which `/props` does not show, so requests that fit alone can fail together | A test with `--kv-unified` |
