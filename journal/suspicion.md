# Suspicion stops new requests only

**Problem.** A failed test request (the *canary*) ended a server's open requests after 8 s of silence, and an unstreamed
request is always silent. Each healthy case that this hit got its own timeout: 600 s if connections were refused, 128 s
after 502 or 503, and 128 s or 8 s again on a shard's last server, because the shard waited for it. The canary itself had
top priority, so on a full SGLang it preempted the calls that it checked, and on llama.cpp it overflowed their cache.

**Decision.** Two questions that shared one answer are now separate.

1. *May the server get new requests?* Any failure of the canary says no. The server drains from its shards, which then
   treat it as absent, so nothing needs a short timeout for a shard's sake.
2. *Is an open request dead?* An error of another request is no evidence for that. Silence is, but only where work would be
   visible: in a load report, in KV events, in a canary that has room, or because nothing answers at all.

| Option | Verdict |
|---|---|
| Only each request's own timeout of 600 s or more | Rejected. A hung GPU would hold its calls for 10 minutes instead of 10 s |
| One longer timeout for all probe errors | Rejected. A proxy that drains sends the same bytes as one that has lost its server, so any value repeats some healthy request |
| A stall deadline that needs visible silence (chosen) | Errors end nothing, and hangs keep their 10 s |
| Tell a dropped SYN from a lost machine by TCP keepalive on the open connections | Not built. A stopped process with a full accept queue also drops SYNs while its kernel answers keepalives, and would then get 600 s |

The design said that only a request's deadline ends it, and that the deadlines for hung requests stay. The stall timeout is
such a deadline, although an unanswered canary is part of its evidence.

**Probes.** Load reports come first: while their counters move, no canary is sent, and they also give the step time. One
tracker now reads vLLM's metrics, SGLang's `/v1/loads` and llama.cpp's `/slots`, which replaced three checks of llama.cpp.
The canary has the lowest priority. llama.cpp gets it only if an upper bound of the open requests leaves room.

**What went wrong on the way.**

- With the lowest priority, a canary also waits behind a request for which the KV cache is too full. A free slot therefore
  no longer proves room on a server with priorities and several open requests.
- A server that answered 503 while it completed its last request counted as working and full, and lost its suspicion.
  Work now clears a suspicion only if the canary is not rejected.
- A test expected vLLM to be suspected right after SIGTERM. Its metrics keep moving while it drains, so it gets no canary
  until a new request fails there.
- SGLang publishes its load every 15 steps, so the stall deadline allows for those.

**Cost.** A server that hangs and also answers probes with errors keeps its requests for their own timeouts, unless its load
report shows the hang. So does a llama.cpp with `--no-slots` that hangs in a step while its cache can be full. It gets no
new requests after 30 s.

**A late overflow.** Counting a streamed prompt in the adapter, before it waits for a slot, was built and removed: a shard
does not dispatch to a full server, so the count came as late as the rejection. Counting in the gateway would make the
servers tokenize every waiting prompt just when they are overloaded, and still fails for a server without a tokenizer route.

**Tests.** tests/engine/test_suspicion.py runs an enrolment in virtual time. tests/sglang/test_full_server.py,
tests/vllm/test_graceful_stop.py and tests/engine/test_llama_cpp.py use real servers.
