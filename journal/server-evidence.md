# Only evidence ends a request or lowers a server's slots

**Problem.** The adapter took a first token that was later than predicted for a queue in a full server. A cache miss of 9 s on a real
vLLM then aborted a healthy request, and lowered 128 slots to 1. Without load reports, nothing raised them until a request ended.

**Decision.** A prediction only decides when to look. What is seen decides what happens.

| Option for a late first token | Verdict |
|---|---|
| Predict every prefill without a cache | Kept for deadlines, but not enough: a media download or hidden reasoning has no prediction |
| Trust any reported queue | Rejected. That rule lowered 128 slots to 2 behind one prompt of 230,000 tokens |
| A reported queue that no prefill explains (chosen) | vLLM counts a prompt's tokens only at its first output, but its cache usage rises with each chunk. SGLang counts each chunk |
| Without reports, never return a stream | Rejected. It would wait in a full server for 600 s |
| Without reports, send a canary (chosen) | If it gets a token, every earlier request has started. If not, the server is full |

With these, the follow-up of the cache miss has one attempt, and 16 short calls after the long prefill wait at most 0.1 s.

**Slots return with time,** whether or not they are in use. A first version also raised them while requests still waited inside the
server. Those then counted as holding slots, so none returned for its promotion, and a promoted call preempted none. Four tests
showed that.

**A slow server needs timed tokens.** The duration of an unstreamed request includes its wait for a grammar or for media, so it only
bounds the step time. Such samples still enter the fit, because nothing else shows a slow prefill. But a request with a slot moves only
if tokens in the last 30 s were at least half a predicted step apart, and a canary is sent if none were timed. Subtracting an allowance
for the wait was rejected without a trial, since a client can choose any wait.

## Two limits that remain

**A request can run beside its retry** if its host is cut off. The host could abort its requests without output when its lease ends,
but it then sees the same silence as when its shard's owner is paused or has lost its machine, and nobody retries the calls in
those cases. That was tried with 20 unstreamed calls and an owner paused for 6 s: the server got 40 requests instead of 20. It would
turn each such failover into a rerun of every unstreamed call, and a paused host still aborts nothing.

**A silent request on a server without load reports** sends the same bytes as a hung one: none. A canary shows only that other
requests run. Asking for a stream would show progress, but servers parse streams differently, so the answer would no longer be
[the server's own](server-answers.md).
