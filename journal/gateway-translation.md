# Forwarding, translating or rejecting each field

## Problem

Each API decoded a fixed set of fields and ignored the rest with status 200. Reasoning, custom tools
and server extensions were lost, and sorted keys made a model answer before it reasoned.

## Decisions

- **Unknown fields are forwarded.** An allowlist would lag behind three servers. A denylist rejects
  what a result cannot hold, and what would evade accounting or placement. Finding unknown fields
  takes a second scan of the body, so a strict decoder runs first, and only its failure pays.
- **Vendor-defined tools get 400, except searches.** I first rejected them all. Codex 0.182.0 then
  failed at once, because it lists `tool_search` for the models that it knows, and `web_search`
  unless that is disabled. A search is now omitted when other tools remain.
- **`budget_tokens` is forwarded, and dropped if the server rejects it.** At first it was ignored,
  because vLLM 0.33.0 rejects `thinking_token_budget` without a reasoning parser, and agents ask every
  model for thinking. A model could then spend all of `max_tokens` on reasoning. The budget and
  `truncation` are outside the call's hash, so a call of 0.2.0 can still be resubmitted.
- **A real server decides the context limit.** Four bytes per token is wrong by up to four times in
  either direction. A shard with servers clips the estimate to the limit instead of rejecting, so that
  its policy never sees a larger prompt. If `limits.context_tokens` is below the server's context, the
  adapter counts a clipped prompt before it runs it. At first a server without `/tokenize` then got
  every prompt, which disabled a lowered limit; the test of Codex's compaction found that.
- **`count_tokens` asks a server's `/tokenize`.** A completion of one token would work on every
  server, but costs a prefill and would wait in the queue.
- **A later system message becomes a user message.** Moving it to the front would invalidate the
  cached prefix. Chat completions are forwarded unchanged, with the server's 400 if there is one.
- **Omitted tools are withdrawn after `previous_response_id`, and omitted instructions stay.** The
  first is how SDKs say "no tools". The second was documented, and clients may rely on it.
- **Blocks never overlap in a stream.** Clients run a tool when its block ends, so a stream leaves a
  tool call only once its arguments are complete JSON. The result supplies any deltas that this skips.
- **A stream is started lazily.** Its head used to be fixed at admission, so a server's immediate
  400 became an event after status 200.

Through real vLLM 0.33.0 with its tool parser, streamed Responses and Messages requests returned the
same text and the same two tool calls as vLLM's own endpoints.
