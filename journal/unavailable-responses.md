# Every source of a 503

The [second run of the target fleet](target-fleet-rerun.md#the-loss-of-a-zone) had 387 responses with status 503 after a zone's loss, and 68 at a peak with faster servers. It recorded no codes.
**We have not reproduced them.** The runner now keeps each code and message.

| Code | Cause | Could it be those? |
|---|---|---|
| `scheduler_overloaded` | A first send finds 128 MiB of uncommitted requests. A resend waits instead | **Yes.** A fifth of the calls send a whole history, so that takes a stall of commits or of the scheduler for about 10 s |
| | One commit's capacity for returning programs, scans or reads is used up | Hardly: that takes 8 MiB of call summaries at once |
| `gateway_overloaded` | A new request would wait for over 10 s to start | **Yes.** Those gateways waited for a core for 26% of the time |
| | The limit on pending requests, their bodies or a route's tasks | No: the bodies reached 94 MiB of 1 GiB in a rehearsal |
| `outcome_unknown` | No owner has answered in 30 s; a shard was removed; a restore has lost the call | Only with a stall of 30 s |
| `shard_at_capacity` | The limit on programs with an open call | No, although it was our first guess; see below |
| `stream_diverged`, `call_cancelled` | A failure has lost the call's output or its prompt, or nobody waited for it | Not without a fault, as at that peak |
| `call_claimed`, `client_timeout` | A retry has taken the call; the request's stated timeout has passed | No: all bodies differ, and no client states a timeout |
| `too_many_uploads`, `too_many_connections`, `too_many_pending_calls` | 1 GiB of uploads or bodies above 8 MiB; the file descriptors; 1,024 calls of one program | No |
| `owner_changed`, `connection_replaced`, `responses_unread` | Only on the SDK's connections | No |
| `gateway_stopping`, `shards_unavailable` | A drain; `/health`, `/v1/models` or `/v1/usage` without an owner | No |
| HAProxy's own, in HTML | It cannot connect to its relay, as without file descriptors | Possibly: a first run reached that limit |

Both likely sources reject only a request that has not been admitted, and only while a node is seconds behind, so we removed neither.

| Attempt to reproduce them, each with a zone's loss | 503s |
|---|---|
| 333 servers in one cell at load 0.33, three runs | 0 |
| The same with half a core for each scheduler; also for each gateway and store member | 0; 0 |
| 333 servers in three cells | 0 |
| 1,333 servers in one cell on 57 machines | 0 |
| [4,000 servers](fleet-path.md) on 171 machines, also at a peak with faster servers | 0 |
| 111 servers at load 0.62 | 0, beside 6,787 responses with 429 |

The last row excludes `shard_at_capacity`: admission rejects new programs while the fullest model still has 41% of its slots free, and the full run rejected none.
