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
