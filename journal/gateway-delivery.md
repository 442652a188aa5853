# Late errors and long waits

## Problem

Two requirements conflict. An error needs an HTTP status, because SDKs raise their context error, and
decide on a retry, by the status; so the response should start late. A call can wait 550 s before its
first token, and clients give up after a silence; so the response should start early.

Version 0.2.0 started a stream after 0.25 s, and an unstreamed response after 50 s, with whitespace.
A server's overflow after 0.5 s became an event. A failure at 54 s became a connection reset, which
the SDK retried twice: nine server requests. The whitespace also kept an SDK's timeout from firing.

## What clients do

A mock server answered after 550 s, with each client in its own network namespace.

| Client | No response head | Head after 50 s, then a keep-alive every 10 s | 307 after 280 s |
|---|---|---|---|
| Claude Code 2.1.361 | Leaves at 304 s, retries at 305 s | One request | |
| Codex 0.182.0 | Leaves at 300 s, retries at once | One request | |
| `openai` 6.49.0, Node 20 | Leaves at 301 s, retries at once | | Follows |
| `ai` 6.0.359 | Leaves at 301 s, retries at 303 s | | Follows |
| `@anthropic-ai/sdk` 1.25.0 | | | Follows |

Every retry had the same bytes as its first request. Of these clients, only the OpenAI and Anthropic
SDKs mark a retry. I had expected Claude Code to ignore `ping` events; it does not.

## Design

A gateway sends no status before it knows it, except for a stream that would otherwise be lost. The
one mechanism for every interruption is that an equal request joins the abandoned call, which keeps
its place in the queue, and gets its result or its error. That covers a proxy's timeout, a client's
timeout, a gateway's drain and the redirect.

- An unmarked request joins only if no output was previewed. Nobody has seen such a call, so it is as
  good as a new sample.
- An unmarked request joins only if the gateway has reported that the client left. At first it also
  joined the calls of a lost gateway. When that gateway was only paused, 24 clients with one body got
  19 different samples. After a gateway's crash, an unmarked retry is therefore a new call.
- `fetch` has a timeout of 300 s that its caller cannot set through the SDKs. A 307 restarts it, uses
  no retry, and leaves the SDK's own timeout running. Other clients are never redirected, because curl
  and httpx do not follow by default.
- A stream waits up to 50 s for its first output if its client states a timeout of twice that. Other
  clients were told to expect a byte every 10 s, so they still get one.

## Options

| Option | Why not |
|---|---|
| Whitespace after 280 s instead of 50 s | It moves the three faults to longer calls, which are the ones that overflow |
| Interim responses (102, 103) as keep-alives | Python's `http.client` skips only 100, and nginx does not pass them on by default |
| Only the join, with no redirect | It works, but fails at 300 s with `maxRetries: 0` |
| Hold streams for 280 s too | Proxies with the default of 60 s would cut every waiting stream |
| Count the tokens of each large prompt before it waits | The gateway sends only a prompt's new messages; this would send and tokenize all of it twice |

What remains: an overflow that a server reports after a stream has waited 50 s is an event. An
unstreamed call behind a proxy with a 60 s timeout needs one retry per minute.

## Result

`journal/experiments/long_wait` ran 12 clients, directly and through `deploy/nginx.conf`, with the SDKs'
retries disabled. Each call waited 550 s in the queue of a cluster with one occupied slot. All 24 runs
got their answer after 558 or 559 s, with 24 admitted calls and one server request each. Before
unmarked requests could join, the six redirected runs had two calls each.

At real times, with `openai` for Python: a server that failed three times gave status 500 after 54 s
and three requests. A call of 75 s timed out after 60 s; with retries, or behind nginx's defaults, it
completed with one server request. Overflows after 0.5 s and 15 s in a stream gave 400.

Keeping the timeout headers costs 0.9 µs per request.

## Draining

A drain cut every stream after 20 s. Now a request whose response has not started gets 503 then, and
its retry joins the call on another gateway. A started stream cannot move, and gets 120 s.

A gateway that closes an idle connection can meet a request that nginx has just written to it. The
gateway no longer closes a connection on which a request is arriving, and nginx sends the request
again, which the join makes safe.

A direct client has no such resend, and no server can close an idle connection without that race. A drain therefore keeps a connection until it
has been idle for 6 s, by when httpx has dropped it, and ends it with `Connection: close` if a request comes. The first value, 0.5 s, covered
only clients that send their next request at once, not an agent that runs a tool. The cost is a stop that takes up to 6 s.
