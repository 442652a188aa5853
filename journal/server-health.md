# Whose fault is a failed request?

**Problem.** Health was the answer of `/v1/models`. A server that answered it and failed every
completion made 11 of 100 programs fail, and one that hung held its calls for 601 s. The opposite
mistake is as bad: one tenant's request that fails everywhere must not remove every server.

| Option | Verdict |
|---|---|
| Open the breaker after N failures in a row | Not built: N bad requests would open it on a healthy server |
| A timeout per request | Kept only at 600 s. A tool call parser can withhold a whole call, and a prefill on a CPU takes minutes |
| After any suspicion, send a one-token canary (chosen) | No client controls it. Its result also assigns the failure to the server or to the request |

An open breaker stops new requests and leaves open ones alone. The server leaves its shard only when
none of them gets tokens.

A server with one slot queues the canary behind a long prefill, which looks like a hang. The stall
timeout therefore includes four times the predicted prefill, doubles after each stall, and is 16 times
longer for a cell's only server, whose calls could not move anyway.

## Results

Single runs with default settings unless stated, through streamed chat completions.

| Input | Result |
|---|---|
| One of four mock servers answers 500; 100 calls | None fails; all end within 0.4 s |
| One of four hangs; 100 calls | All end within 16.6 s |
| The engine core of one of two real vLLM servers is stopped; 12 unstreamed calls of 3 s | All end within 20.8 s. The server rejoins 0.5 s after it resumes |
| One of four takes 2 s per token; 400 calls; `--server-concurrency 32` | Every call has a token within 7.6 s. The 32 that run there stay |
| One of two is 20 times slower; 180 calls from 6; 16; 180 clients | It gets 6; 14; 90. The last burst is placed before any token has been timed |

The timing of the canary and the rules for slots have since changed: [server-estimates.md](server-estimates.md).
So has what ends an open request: [suspicion.md](suspicion.md).

## Slots

vLLM does not report how many requests it runs. A request counts as queued if others get tokens for
5 s plus four times the prefill work done meanwhile. It then returns to the shard, and the slot count
becomes the number that decode. The first version counted only the prefills still pending, and
returned requests that were merely behind 27 cold prompts. The count rises by a quarter whenever all
slots decode, from 30 s after a decrease.

## The rules in 0.5.0

The manual states the outcomes. These are the conditions behind them.

- After a result, the adapter checks the model in `/v1/models` on a connection that is newer than the request's, with a timeout of 3 s.
  Concurrent results share that check, and a stream needs none if a periodic one has succeeded since its first output.
- A failed probe of `/v1/models` also starts a test. llama.cpp gets the test request only if its cache is sure to have room, and is otherwise
  tested with `/v1/models`. A generic server is tested at its first rejection, and again every 60 s. A suspected server whose last request
  ends leaves the fleet, and rejoins when it completes a request.
- The 5 s after which a call without a slot returns to its shard double with each attempt. Promoted calls prefer servers that long streams
  do not fill. A preemption counts only the attempts that a server has run.
- Calls that have been through six crashes run one at a time until they are due for promotion. From the twelfth on, each crash restarts that
  wait, and one that such calls share doubles it instead of counting.
- A call that gets 429 or 503 fails only after five attempts in which no other rejected call has completed.
- The deadline for an uncounted request with a `max_tokens` applies only if the load reports show that nothing runs, and cover all replicas
  behind the URL.
- A rejected request's prefill is that of its duration less one step. A running request's service is updated every 5 s.
- Over `https`, requests reuse connections, so a stream ends only at its next read.
- If a server's context exceeds `limits.context_tokens`, a prompt that can reach that limit first goes to `/tokenize`. That count serves the
  program's later calls on the same host, while their tools and options stay the same.
