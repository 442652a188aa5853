# Programs of stock clients

## Problem

A hash of the opening, or `prompt_cache_key`, was the program ID. It merged too much: 1,500 few-shot
requests were one program, and 476 got 413. It also split too much: a handoff or new instructions
changed the hash. No program ever ended, and a deleted one rejected its session for good.

## Design

A gateway still keeps no state. A new program's ID is `ROOT~plas-SUFFIX`. Only the root is routed,
so successors stay in their shard. The suffix is a hash of the first call ID, so a resubmission
finds the same program. Evidence overrides that ID:

| Evidence | Where it is resolved |
|---|---|
| Tool call ID, `previous_response_id` | In the gateway: the ID contains the program |
| Session header | The root itself; once that has ended, the shard's alias of the session |
| A plain assistant message | The shard's alias of the last input's and the output's segments |

Aliases are soft state, since losing one only starts a program. A call must be found again without
its alias, which [the call index](call-index.md) does.

## Options

| Option | Why not |
|---|---|
| Restart a program in place, resetting its service | It needs no alias for sessions, but cannot replace a full or deleted program, and one ID would name several programs |
| An alias of the output alone | A few-shot example such as "positive" equals earlier outputs, and would chain all requests |
| An alias of the whole previous prompt | It is lost when a client trims its history or changes its instructions |
| Route by the first user message alone | Every "Summarize this" would reach one shard |
| Replace the server's tool call ID | Some templates expect their own form, so the tag is a prefix that is removed again |
| A `parent` in another program | Each lifecycle rule of the shard would need a case for it. The gateway instead reads the stored prompt and submits it whole, once per user turn. New instructions use the same path |

Requests with one opening and no session still share a shard. Spreading them would need a search of
several shards for each conversation without tools.

## Check

Beside the tests, the OpenAI Agents SDK 0.30.0 ran four calls with a handoff and new instructions at
each step: through chat completions and Responses, streamed or not, and with nested handoff history
or `previous_response_id`. Each of the six runs was one program. Codex 0.182.0 gives a subagent its
parent's `session-id`, its own `thread-id`, and `x-codex-parent-thread-id`.

## Tool call IDs of at most 40 characters

The first tag, `plas_` and 22 characters, made vLLM's IDs 58 characters long. Clients that cut IDs to
OpenAI's 40 made parallel calls equal.

| Option | Result |
|---|---|
| Put the tag last | Cutting then removes the program, and the IDs are still too long |
| Replace the server's ID by a digest | After `previous_response_id`, the stored call and its result would have different IDs; Kimi's template needs its own |
| No tag | A handoff changes the opening, and so the shard |
| Pack the server's ID behind the tag (chosen) | 35 characters for vLLM and 40 for SGLang. An ID that does not fit has no tag, and its program is found by the reply |

## Item references

The Vercel AI SDK sends `item_reference` in place of each earlier text. The ID of a stored response's
item now holds its program and call. Reading every reference would cost a long run one store read per
earlier step in each call, so only the items that a submission translates are read: the last turn,
or all of them when the shard does not know the base.
