# Hash the request, not its translation

## Problem

A stored call had only hashes of its translation to chat completions. Whether a request repeated it therefore depended
on the release, on the limits, on `secret` and on referenced items that could be deleted. Each such dependency was a bug,
and each fix added a lookup under another translation. `Submission` ended with 27 fields, and re-entered itself through
three `has_tried_*` flags. The Responses `id` was not stored, and so changed with the same inputs.

## Design

A call with a client's ID also stores a hash of its route and raw body, and a Responses call stores its ID.

1. The gateway translates the request and submits it, as before. A shard joins it to a call with equal translation hashes.
2. For other hashes, the shard returns the stored ones. A request that cannot be translated sends a lookup without hashes,
   and gets the same reply.
3. The gateway compares the request hash, then the translation (another `stream`, or reordered fields), and for a record
   without a request hash, the earlier translations. On a match, it submits the stored hashes.

To find the shard and render the answer of an invalid request, each API has a second decoder. It gets only the fields
that those depend on, and translates only the opening and the last output. The opening's hash is frozen by golden vectors.

The steps are a generator, which a few lines drive from the shards' replies. It reads in order like a coroutine, but needs no task.

## The hash needs no key in the slot map

The plan was a keyed hash whose key lives in the slot map. µs on one core of a shared 32-core VM, best of five runs:

| Hash | 1 KB | 460 KB |
|---|---|---|
| SHA-256 | 1.2 | 355 |
| AES-GMAC, then SHA-256 of its tag | 1.3 | 18 |
| XXH3 | 0.1 | 9 |
| Both of the last two (chosen) | 1.7 | 27 |

A key in the map must exist before the first call, reach a gateway before it can hash, and survive every recovery, also from
stores whose maps have different keys. All that saves 9 µs at the median prompt. So the GMAC is under `secret`, and counts only
if both sides have the same key ID. The unkeyed checksum decides otherwise. After a change of `secret`, a constructed collision
could get the result of the same tenant's call with the same ID, which the native `GET` returns anyway.

## Cost

`python journal/experiments/gateway_cpu.py --seconds 1 CASE...`: µs of gateway CPU per call, in three alternating runs at a load
average above 20. The second column also has the release's other changes to the gateway, and I did not separate the causes.

| Case | 0.4.0 | Now |
|---|---|---|
| `native:900` | 174 to 206 | 214 to 219 |
| `chat:2000` | 180 to 214 | 238 to 254 |
| `messages:60000` | 639 to 743 | 624 to 805 |

## What failed

- **Matching the request hash in the shard.** It saves a round trip, and I built it first. But a gateway guesses where a large body's
  history ends, and a wrong guess can hide `stream`. Only equal translations prove the guess, so the repeat would have had the wrong format.
- **A root from the raw opening** would need no frozen translation. It would move every conversation at the upgrade, add a lookup in
  another shard to each call of an upgraded fleet, and run a reformatted repeat again instead of rejecting it. Rejected on paper.
- **A frozen copy of the translator of 0.4.0** would free later releases from reversions, for about 750 duplicate lines. The reversions
  are shorter, but easy to get wrong. I sent 1,500 random requests to each of the four releases, upgraded the stores, and repeated
  the 4,126 that they had accepted. The listed cases had passed, yet 183 repeats failed, nearly all for an empty system message.
  After four more reversions, none of 4,050 requests of another seed failed, also under a body limit that rejected all of them.

## Statuses

A stream closes a tool call when the next item starts, before it knows that the response is cut. A result does not record the order
of its items, so no rule that uses the order gives a repeat the same statuses. A tool call is now `completed` exactly if its arguments
are complete JSON, and text is `incomplete` only if there is no tool call. Cut text after a tool call is thus `completed`, in a response that is `incomplete`.

## A proxy's resend

nginx resends a request whose gateway has died, with the same headers, so it looked like a second client's equal request.

| Option | Result |
|---|---|
| nginx's request ID as the call ID | An SDK's retry has a new one, and no longer joins. The call outlives its client |
| A header that marks the resend as a retry | It can reach the shard before the shard has noticed the dead gateway. It misses a result that died with the gateway |
| The *generated* ID derives from nginx's request ID (chosen) | The resend equals a gateway's own resend. Each follow-up behind the proxy costs one batched lookup in the call index |

## Retries after a scheduler's failure

It was listed as a limit that a retry without an ID runs again if its gateway or scheduler fails within a second of the result. For a
gateway that holds: one that dies just after it has written the result leaves the same state as one that dies just before. For a
scheduler it does not, because the gateway knows that its client has left without a result. It now reports such calls of the last
10 s to the next owner, which holds marked retries for 2 s to collect those reports.

Two of 16 runs of up to ten kills still ran a prompt twice. In the traced one, the retry had claimed the stored result just as its own
client timed out. A claimed result now returns to the unclaimed ones in that case, as a new result already did.

One later run on a loaded machine still ran 1 of 2,866 prompts twice. Its outage and hold together last about as long as the client's
two timeouts, so a retry leaves when its result arrives. With random timeouts of 10 to 200 ms, and clients that read on after closing
their sending side, 15 kills ran 10 of 1,325 prompts twice:

| Reruns | Cause | Outcome |
|---|---|---|
| 5 | The gateway wrote the result before it saw the client's close | A limit |
| 2 | It saw the close first, but the transport reports a lost connection one iteration of the event loop later, and discarded the write | Fixed: the close itself abandons the request |
| 3 | Judging by their times, a retry claimed the result just before the kill. Its gateway never learned the call's ID, so could not report it | A limit of this design |

## Conversations that split

- A tag and llama.cpp's ID exceed the 40 characters to which clients cut an ID. The engine host now replaces such an ID by a hash before
  the result is stored, so a stored prompt and its tool result agree. Only calls that get a tag are affected.
- Kimi's template needs `functions.NAME:INDEX`, so a hash is wrong there. The tag holds a hash of the name, and the gateway restores it
  from the request's tools and tool calls. The repeat of such a call of 0.4.0 now has a tagged ID.
- A conversation key led only to a program in memory. It now also leads to an idle one, for one more round trip.
- The xfail for a takeover during a resize simulated only the loss of the transferred call keys, which are now logged. With a real restart,
  the conversation still split: a new owner restored no key of a program with an open call. It now restores each live program's last 8.
- I did not store keys in the call index. Its rows never expire and the first writer wins, so a few-shot example that equals one old
  reply would join that program for good. A takeover therefore still forgets the replies of idle programs.
