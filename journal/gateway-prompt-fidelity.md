# The same prompt as on the server's own route

## Problem

Testers kept finding Messages and Responses requests that vLLM or SGLang answers, and that plas
rejected or changed: a PDF in a tool result ended a Claude Code session, 250 deferred tools cost
106,690 tokens instead of 30, and `clear_at` was dropped. The causes were common to all of them:

- A gateway translates only the last turns, so it cannot apply what a later message changes in an
  earlier one.
- A gateway knows no server, but the right form depends on the server and its template.
- The decoders skip unknown nested fields, and nothing noticed when an SDK added one.

## Options

| Option | Result |
|---|---|
| Forward the body to the server's own route | Exact, but not built. vLLM's Messages body has no `priority`, a result would have three formats, and `previous_response_id` would bind a program to one server |
| Resolve everything in the gateway | Not built. Each request needs a scan of its whole history, and a cleared message changes the stored base of the prompt. The server is still unknown |
| Send the richest form, and a plainer one after a 400 | Not built. A template can drop a late system message without any error, and each call of such a session is sent twice |
| **Mark messages in the gateway, and finish them on the host** | Chosen. The host has the whole prompt and knows its server |

The marks are fields of the stored message (`TranslatedMessage`), not an option of the call, so
token counts and native children need no further message. The gateway sets `source_api` after
hashing, so plain requests keep the hashes and shards of 0.4.0. A prompt without a mark is never
decoded. One with 100 marks and 500 kB takes 3.8 ms to assemble instead of 0.8 ms (three alternating
runs on a busy machine). Decoding only the neighbours of marks would lower that.

## Where the servers disagree

plas follows the server where one drops nothing, and otherwise the vendor's meaning.

- **A late system message under a template that rejects it.** vLLM moves it to the front, which
  discards the cached prefix at each of Claude Code's reminders. SGLang appends it to the previous
  message. plas follows SGLang on every server. The user message of 0.4.0 failed on templates with
  alternating roles, and between a tool call and its result.
- **The test for that template** uses two one-token completions, since a longer system text must
  give a longer prompt. `/tokenize` would be cheaper, but not every server has it for messages.
- **Disabled thinking** also needs a `reasoning_effort`, since some templates read nothing else. The
  gateway adds a private option after hashing, and the host replaces it. A mark on a message would
  outlive the call. For vLLM the host repeats the server's probe with `/tokenize`, because equal
  token counts would not prove equal prompts. That misses an operator's fixed effort or effort map.
- **A PDF in a tool result.** vLLM drops it, and SGLang rejects it. The model gets a note, so that
  it does not answer as if it had read an empty file.
- **`status: failed`, a namespace's description and a message's effort** are dropped by both
  servers, and applied by plas.
- **`prewarm`** gets 400, although `max_tokens: 0` works. Both need one real output token, which a
  follow-up by `previous_response_id` would find in its prompt.
- **Codex's web search** gets 400, reversing gateway-translation.md. Codex then fails at once, but
  the message names the setting, and an operator can restore the omission.
- **A final `input_tokens` of 0** becomes 1, taken from a cache count. Starting the stream with 0
  would also fix Claude Code, but breaks clients that read only `message_start`.

## Tests

`tests/prompts` sends 80 histories to each real server and through plas, under two templates. After
I had read both servers' conversions and thought the work complete, it and about 140 odder requests
still found six forms: tool calls without an ID or with object arguments, `5.0` as an integer, a
`tool_choice` without `type`, a result inside an output, and a final message of only reasoning.

The walk over the SDKs' types varies one field at a time, and compares what a server receives. A
top-level field that is only forwarded counts as dropped, because that is how `prewarm` was lost.
My first samples were invalid for some fields, and their 400 hid that the field had no effect.

A request with `seed` crashes the CPU build of SGLang, which lacks a kernel, so no case has one.
