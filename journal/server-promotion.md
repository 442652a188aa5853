# Promotion on real servers

A stock server cannot pause a stream, change a request's priority or name the requests that wait in it, and vLLM does not
state its slots. No option below may break a started stream, or rerun a call without evidence that it waits.

## Inside a server

With priority scheduling, promoted requests passed a waiting one for ever.

| Option | Result |
|---|---|
| Return every request that has had no token for the threshold | Reruns each healthy unstreamed call that is longer than the threshold |
| Return as many as the load report shows waiting, by priority | A count names no request. One that started early looks like one that waits |
| Return a stream without a token once a later request has had output (chosen) | Exact on servers that send a chunk at the first token. Generic ones can hide reasoning |
| Send later requests with no better priority than an overdue one (chosen) | Needs no evidence, because it aborts nothing. It also covers a started stream that vLLM has preempted |

The first output of such a later request shows that the overdue one has left the queue, so usually few requests lose their
priority. A load report with every request running shows the same, so a healthy long call has no such effect.

## Slots that vLLM does not state

The stream that takes the last slot is known only once the next request waits, and then it has output.

| Option | Result |
|---|---|
| Reserve a part of the count that the load reports show for a full server | Too late: the long streams have made it full |
| Withhold each stream's output until a test request runs beside it | A test at every new peak, and a rerun at the limit |
| Read the limit from the error of vLLM's `/inference/v1/generate` for a large `n` | Depends on one route's message, and `max_num_active_seqs` can be lower. Only read, not tried |
| Measure at enrolment | Hundreds of requests for every server, also for those that never run a long stream |
| Let long streams take only slots that probes have shown (chosen) | No probe below 4 long streams. A cold start with 100 took 3 or 4 rounds of 35 to 100 ms |

The count of decoding streams is no proof, because the host can read a new stream's first token before an old one's end. Only
the load report's count is. A generic server has neither that nor `ignore_eos`, so it still needs `--server-concurrency`.

Probes first had the lowest priority. Beside four clients with prompts of 50,000 tokens they starved, and a server with 256 slots
kept about 10: streams waited up to 60 s, instead of 4 s. They now have the highest, unless the cache is over 90% full, because vLLM
preempts only for cache space. A queue shows no limit while the cache grows by prefills.

## Small servers

A reserve takes a quarter of 4 slots, which is llama.cpp's default, a third of 3 and half of 2. It gains nothing if all calls
are one tenant's long streams, as with coding agents. Servers with up to 3 slots therefore have none, and only publish the bound earlier.

The slot cannot be lent while no other call waits, because the loan would last for a whole output. These ways around that were
considered, and not tried:

| Option | Drawback |
|---|---|
| Open the reserve after a period with only one tenant's long streams | The next other call waits for a whole output, which the reserve exists to prevent |
| Run a further stream there, and withhold its output until another ends | Each other call aborts it, so a healthy call runs again and is charged its whole grant |
| Count a stream within 1,024 tokens of its `max_tokens` as short | Agents' outputs end far below their limits, so only benchmarks gain |

## Cost

One standalone server, closed-loop clients with streams of 1,100 to 1,400 tokens, 40 s per run. Three simultaneous pairs against 7d2a35cc:

| Clients | Slots | Tokens/s before | After | Slots in use before | After |
|---|---|---|---|---|---|
| 6 | 4, stated | 474 | 360 | 4.0 | 3.0 |
| 100 | 128, not stated | 5,390 to 5,392 | 5,390 to 5,391 | 99.8 | 99.8 to 99.9 |
| 160 | 128, not stated | 5,950 to 5,957 | 5,891 to 5,893 | 127.9 | 124.2 to 124.4 |

When 100 clients start at once on an unmeasured server, the last first token takes 0.4 to 0.6 s instead of 0.09 (six runs).
It took 1.5 s while a round waited for all its probes, of which the last were beyond the server's limit.

## What remains

- Of N + 1 long streams on N slots, one waits for a whole output. A call is passed by later ones of a higher priority until its
  promotion, so a bound that held at every admission would have to be hours on an idle fleet. The published one rises once
  a host has those streams, and a long stream that was admitted just before can exceed its own.
- A tenant's streams of up to 1,024 tokens can fill a server, and delay another tenant by one such output, within the bound.
  A reserve against them would take 3 to 25% of the slots from every fleet with one tenant.
- An aborted stream is charged its whole grant, such as 28.7 s for 0.09 s of work without `max_tokens`. A proxy can keep the
  request running, and P3 needs an upper bound. Priority and billing use the observed work.
