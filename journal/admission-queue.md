# Where a batch program waits for admission

## The problem

Admitted batch programs have the progress bound, so a shard admits only as many as its spare capacity carries. A job of
thousands of workers would get mostly 429, and the vendors' SDKs give up after two retries. Its requests must wait, without a
promise being made for them, and without delaying interactive programs.

## Options

None of the rejected options was built. The costs below are calculated.

| Option | Why not |
|---|---|
| Admit the program, and hold its calls | It would be stored and acknowledged, so P4 and P5 would cover it, and a client that leaves would leave a program behind |
| The gateway resends until the shard accepts | 4,000 waiting requests of 120 KB, resent each second, are 480 MB/s and 4,000 store lookups per second. Longer intervals leave free capacity idle, and the order is random |
| The shard keeps the whole request, and admits it in place | Every body is held twice. The checks before an admission (the call index, the store, the slot map, aliases) would be minutes old, and each has had bugs |
| **The shard keeps an ID, and has the request resent** | Chosen |

## The design

A `Submit` with `waits_for_admission` gets `AdmissionPending` instead of a rejection. Every 50 ms the shard asks the policy about each
tenant's first program. On acceptance it counts the program, keeps a reservation for 2 s and sends the existing `Redirect`. The
resend takes the ordinary path, with fresh checks, and claims the reservation. A request crosses the network twice, however
long it waits. Takeovers and resizes need no new code: gateways already resend, and the queue is soft state.

The gateway owns the deadline, like every other one. At the deadline it resends the request without the flag and does not
answer by itself, because only the shard knows whether a reservation or an equal request has admitted the call. So 429 still
means that nothing runs.

At most 32 reservations are open, which bounds the work that a policy has accepted and not yet seen, and the capacity that a
paused gateway wastes. Reservations count toward `concurrent_programs`. The first version allowed such a tenant one
reservation per poll instead, which would have capped it at 20 programs per second and shard.

A wait that ends without an admission leaves its start time for 2 minutes, and the queue is ordered by that. The key is the hash of the body,
because each retry of a stock client names a new program. Rollouts of one prompt have equal bodies, so a key has several start times.

## Deadlines

A stream waits until its response would have to start anyway. An unstreamed response starts only with its whole output, so the
wait takes half of the client's timeout and leaves the rest to the call. Waiting requests hold connections and bodies, so they
get a quarter of each of the gateway's limits. Otherwise one job's queue would cause 503 for interactive programs.

## Idle batch programs

Stock clients never finish a program. In a live run with 3,000 workers on 8 engines, one-call programs filled the 3,200 live
programs within 30 s. Eviction in plain LRU order would then unload every interactive program that pauses for longer, and
release its cached context. Evicting batch programs strictly first would unload each rollout at every tool call once ended
interactive programs fill the memory. So batch programs go first only while they are the majority of the idle ones.

## What responses report

The tier is reported if the program is in the batch class or the request names a tier, as OpenAI documents it. Responses to all
other requests keep their bytes, which repeats across an upgrade rely on. The tier is in no hash of a call: OpenAI
recommends repeating a rejected flex request with `auto`, and that must not get 422.
