# Log probabilities and token IDs

## Problem

Evaluations and reinforcement learning need the server's log probabilities and token IDs. They got 400, because a result held only
text. The values must be those of the attempt that produced the result, also in a stream that a failure interrupts.

## Storage

The values are a compressed field of their own in the result. `Call.details` was the obvious place, but each renderer decodes it
several times, and an engine host gets it for every ancestor of a prompt. The new field is decoded once, and is removed from prompts.
The host stops a response at 16 MiB. That was already its limit, but as a server's fault, so the call would have run again on each server.

## Streams

| Option | Result |
|---|---|
| Send all values after the commit | Rejected on paper. No value can be contradicted, but clients read them beside each delta, and vLLM has the prompt's IDs in the first chunk |
| A text channel of JSON lines | Rejected on paper. It reuses the comparison of text, but that copies a channel at each delta, and this one is hundreds of times longer than the text |
| **Channels whose offsets count elements** | Chosen. The gateway keeps the values until the next event, so a host sends them before their text |

A retry with equal text and other values ends the stream in `stream_diverged`. Otherwise the client would hold values that differ from
the stored result, and from the probabilities under which the rest was sampled.

## Text completions

A raw prompt is stored as messages of 2,048 characters, so the scheduler, the store and the cache model need no second form of prompt.
One message would be simpler, but two prompts would then never have a common segment. A token ID is four characters of base64, which is
one token of the estimate. The route's arrays of log probabilities are stored as one object per token, so that they use the same channel.
A batch of prompts gets 400, because a call has one result. So does `echo`, which evaluations use to score a prompt; it remains to be built.

## Where the servers differ

- vLLM has `token_ids`, and SGLang `response_token_ids`. A client cannot know its server, so an unstreamed choice has both.
- SGLang rejects `return_token_ids` in a stream, but has the same lists in `sglext`, which the host asks for instead.
- I expected a stream to have the values of the unstreamed response. SGLang's lacks that of the stop token unless it has a parser,
  so the test compares with the server's own stream.
- The worker of the simulated vLLM had no log probabilities, so it now derives them from each token's ID.
