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
- **`budget_tokens` is not forwarded.** vLLM 0.33.0 rejects `thinking_token_budget` without a
  reasoning parser, so a client that always asks for thinking could not use other models.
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
