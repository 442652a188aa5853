# Prompts that are not stored

Prompt text was most of a call's disk writes ([store-writes.md](store-writes.md)). A chat or Messages call without a
call ID is cancelled when its client leaves, so the gateway that holds its body lives as long as anyone needs the call.
Such a call is *volatile*: its record, segments, output and result are stored as before, and its text is not.

## Who holds the text

Only a real server needs the text, and it needs all of it at every attempt, including the messages of earlier calls.
The first four options were compared on paper and not built.

| Option | Obstacle |
|---|---|
| Cancel the call when its text is lost, and let the gateway submit a new one | The call loses its wait clock (P5), and a started stream has named the old ID |
| Resend every whole prompt after a takeover | Gateways would parse every open body at once, although most attempts are adopted and need nothing |
| Keep the text of every open call in the scheduler, with a phase for calls that lack it | The memory is not bounded, and the phase meets holding, deferral, cancellation and resizing |
| Keep no text in the scheduler, and ask the gateway at every dispatch | Every call pays for parsing its whole history, and for further commits before it starts |
| A bounded cache, and a request to the gateway after a miss (chosen) | A miss delays the attempt by two commits, while it occupies its engine |

The cache makes a takeover, a move, a dormant program and an eviction the same event. The host already sends
`GetPrompt` when a dispatch has no text. The shard holds that request, sends `PromptNeeded` to each request that waits for
the call, and to each that joins later, and answers with the first `SupplyPrompt`. A retry through another gateway has the
same body, so it can supply the text too. Simulated engines cause neither caching nor requests.

- **A base needs no text.** A volatile call extends any earlier call by its segments. A durable call extends only durable
  ones, and otherwise gets `base_unknown`. The prompt keys are the same for both, because the hashes of a resubmission
  under the generated ID must match.
- **Nobody supplies the text.** The call is cancelled after 10 s, and a client that is still connected gets a retryable
  503. The time counts from the abandonment if that is earlier. Otherwise a queue of calls whose gateway has died would
  block each server slot for 10 s per call. The time for which `PromptNeeded` waits for its commit does not count, or a
  stalled store would cancel the calls of connected clients.
- **The gateway's memory.** It now keeps bodies while calls wait. Between an eighth and a quarter of `buffered_bytes`,
  new calls become durable again, so a deep queue costs disk writes and causes no 503. The first version had one threshold.
  A gateway at that threshold would alternate, and each durable call after a volatile one stores its whole history. Each
  program now has its own threshold, by a hash of its root. We reasoned this out and did not measure it.
- **Responses** stay durable, even with `store: false`. Their item references are read from the store, so the body alone
  does not determine the prompt.

## Checks

`python -m tests.fault_simulation --server-fleet` runs the fleet simulation with the real adapter in front of standalone
engines, and with caches of 0 bytes, 30 KB and the default. Besides the promises, it compares each prompt that a server
received with the client's. 180 seeds passed, in which gateways supplied 5,863 prompts.

## Disk writes

The target was 12 KB per call over three members. **It is missed:** short runs write 14.6 KB, and a long one 18 KB.
These three pairs of runs alternated on an otherwise idle 32-core VM. They are too short to contain a checkpoint.

```sh
plas bench --store postgres --api chat --no-finish --rate 6700 --schedulers 3 --gateways 5 --engine-hosts 3 \
  --workers 6 --duration-s 20 --warmup-s 6
```

| | KB per call | Store CPU per call, µs | Added p50, ms | Added p99, ms | Gateways' memory, MB |
|---|---|---|---|---|---|
| Text stored | 38.8, 39.6, 39.7 | 581, 438, 438 | 38, 25, 25 | 395, 69, 45 | 340, 280, 279 |
| Text not stored | 14.6, 14.6, 14.9 | 356, 347, 348 | 26, 25, 22 | 74, 163, 75 | 349, 356, 345 |

One run of each version had a stall of about 5 s, whose cause we did not find. The next rows are single runs with one
scheduler, on a machine that other work overloaded.

| Calls | Calls/s | Seconds | KB per call |
|---|---|---|---|
| Chat with IDs | 2,500 | 30 | 39.2 |
| Native | 2,500 | 30 | 33.3 |
| Chat without IDs | 2,500 | 30 | 14.7 |
| The same, for longer than `checkpoint_timeout` | 2,436 | 400 | 18.3 |
| The same, with few calls per commit | 600 | 25 | 25.3 |
| The same, compacting at a quarter of the rate | 2,500 | 30 | 12.7 |

Each remaining byte is still written six times. Compressed, a call has 835 bytes of result, 390 of log entries, and 465
of snapshots, because a compaction copies as many bytes as the entries hold. Partial WAL pages add about 800 bytes per
member. Slower compaction was not adopted: it misses the target too, and by calculation makes the log that a takeover
replays 2.5 times as long.
