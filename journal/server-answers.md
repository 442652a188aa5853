# The server's own answer

**Problem.** The adapter of 0.2.0 asked for a stream on every call, raised `stream_interval` to save CPU,
and continued interrupted outputs. Each of these changes answers. With vLLM's `xlam` parser, a tool
call came back with corrupt arguments and status 200.

## The test

`tests/vllm/test_differential.py` sends each case directly and through the chat, Messages, Responses
and native APIs, streamed and not. The cases are single, parallel, malformed and truncated outputs
for 53 of vLLM 0.33.0's 58 tool parsers, four outputs for 36 of its 42 reasoning parsers, ten
options, and a lost attempt. The other parsers need a model's own tokenizer or another package.

| Chat completions, 472 cases in each mode | 0.2.0 | Now |
|---|---|---|
| Unstreamed answers that differ in content, reasoning, tool calls, finish reason or status | 181 | 0 |
| The same for streams | 52 | 0 |
| Answers that differ in usage, of 944 | 928 | 0 |

A server per parser would take 45 minutes to start, so a middleware switches the parsers of one
server. The test takes about two minutes. vLLM merges tokens when its API server is late, so even
its direct streams depend on load; the middleware turns that off, and leaves `stream_interval` alone.

The test found a hole in P3 in this change's first version: the `internlm` parser raises on a
malformed output, and vLLM answers 400 after it has generated everything. An unstreamed 400 is now
charged its duration, less one step's overhead.

## Unstreamed calls

| Option | Verdict |
|---|---|
| Stream, and repair the sum of the deltas | The two modes are separate code in each parser, and the stream lacks the raw text |
| Stream the token IDs, and parse them with vLLM's `derender` route | Only vLLM has it, and it is a second request. Not built |
| Stream if the request has no tools | Reasoning parsers differ too, and agents always send tools, so only benchmarks would gain. Not built |
| Request the client's own mode (chosen) | Equal by construction, but the adapter sees no token until the end |

The adapter now predicts such a request's first token and its token count from the cost model, for
pacing. Calibration takes the whole duration as one sample, with the batch averaged over time; it is
within 15% in the same five tests as for streams. A server's first chunk counts as its first token,
so the 12 s for which `granite4` withholds a tool call are no longer taken for a queue: that call now
has one attempt and takes 12.5 s, streamed or not.

`plas simulate --stock-engines --no-finish`, `swing` on 8 engines for two periods, all calls unstreamed:

| Short programs' p99 slowdown | Seed 2002 | 2003 | 2004 |
|---|---|---|---|
| 0.2.0 | 2.61 | 2.70 | 2.62 |
| Predicted progress, and no preemption | 2.59 | 2.67 | 2.60 |

## CPU time

`scripts/measure_adapter.py` with `steady --load 2.5 --duration-s 60 --seed 5`, alternately, on a busy
32-core VM. Cells are the host's ms per call.

| Calls | 0.2.0 | Now |
|---|---|---|
| Unstreamed, 16 standalone engines, 63 calls/s | 2.48, 2.39, 2.30 | 2.04, 1.87, 1.85 |
| Streamed, the same. These engines merge tokens by themselves | 3.61, 3.53, 3.52 | 3.54, 3.31, 3.36 |
| Streamed, one vLLM server with a chunk per token, 3.6 calls/s | 11.2, 11.3, 10.8 | 22.5, 21.6, 23.5 |
| The last row, with the socket read only every 50 ms after eight reads | | 18.2, 18.5 |

The last option was rejected: it saves 18%, and delays the end of every stream by up to 50 ms. A
client can still send `stream_interval`, and an operator can start vLLM with `--stream-interval`.

## The other optimizations

| Mechanism | Can it change an answer? | Result |
|---|---|---|
| Preempting a request for a promoted call, and continuing it | Yes. The text is tokenized again, a template can render a final message differently, and parsers and `stop` lose their state | Replaced by a repeated request; see below |
| Continuing after a lost attempt | The same | A retry repeats the request. Only if the server contradicts streamed text, so that it has no single answer, is the text continued, and never with tools or `stop`. Deleting this too would end most sampled streams in an error after a crash |
| Mapping finish reasons to four values | Yes: `stop` with a named tool became `tool_calls` | Deleted |
| Joining the parts of a continued message | Yes: a server has its own separator | Only for SGLang, which needs a string |
| `priority`, `session_id`, running usage | No difference in the test | Kept |
| Repeating a request without a `max_tokens` that exceeds the context | Yes: the server answers 400, and plas 200 | Kept for Messages, whose agents always send a large limit |
| The tenant marker, for a generic server that ignores `cache_salt` | Yes: it is part of the prompt | Kept, because tenants would otherwise share a cache. Enrolment warns of it |

## Preemption

The first version deleted preemption, so a promoted call waited for the longest output. The table has
the seconds of a 10-token call behind two outputs of 40 s, on a mock server with two slots and a threshold
of 3 s. Streamed and unstreamed calls differ by at most 0.7 s.

| | Short call | Slower long call |
|---|---|---|
| 0.2.0, which continued the preempted output | 3.5 | 41.6 |
| No preemption | 39.4 | 41.3 |
| The preempted call repeats its request (chosen) | 3.5 | 47.0 |

A repeated request discards its work, so a promoted call preempts only after 30 s without a free
slot, which a server with many slots does not reach. It takes the latest request that could also move
to another engine. A stream with reasoning or tools, a promoted unstreamed request and a fourth attempt
keep their slots.
