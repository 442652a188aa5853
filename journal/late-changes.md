# Changes that arrive after their resubmission

## Problem

A gateway reads `DELETE /v1/programs/job`, and is then paused or cut off. The client times out, resubmits to another
gateway, gets 404, and runs a new program `job`. The first copy then arrives and deletes its results. 0.4.0 dropped such
a request only after 4 s of silence on all connections, which missed pauses, short cuts and tenant deletions.

## Options

| Option | Verdict |
|---|---|
| Reject a change older than a fixed time | The client's timeout can be shorter than any such time |
| Stamp it with the owner's epoch and clock, and reject it under another epoch or for a later program | Every plain deletion during a failover would get 503, as would the first one to a cell without a link. A deletion right after the program's first call races with the stamp's error |
| Read first, check that the client is still connected, then delete | A cut also hides that the client has left |
| Reject it if another change has missed its program since its arrival | Chosen |

A deletion, finish or cancellation is idempotent unless its resubmission found no target, so the owner remembers only
those misses, for 4,096 programs per tenant. The last step of a tenant's deletion counts as a miss of the whole tenant.
A call's miss affects only that call. When it counted for its program, a finish got 503 beside a cancellation of an unknown call.
I first blamed a delayed announcement for that, and the test failed again.

The gateway converts the arrival time to the clock of whichever owner it sends to, using the least delayed of
that owner's last eight announcements. The delay makes the stamp too early, which can only cause a needless 503. So no clocks
need to agree, and the gateway needs no connection at the arrival. For the next owner, the log holds the retention clock
at the last miss. That clock runs no faster than real time, so the error is again on the safe side.

## Delays before the gateway

0.5.0 dated a change when the gateway read it. It now takes the earliest time for which there is evidence:

| Delay | Evidence |
|---|---|
| In a paused gateway's socket, also behind a proxy that keeps it open | The kernel's age of the last input, `tcpi_last_data_recv` |
| Between a proxy and the gateway, or a proxy's resend | `X-Plas-Request-Time`, plus the second that HAProxy truncates |
| In the network, if the client's close has arrived too | The change counts as 1,000 s old, the time for which Linux retransmits |

An early date only turns a change into a 503 if its program has had a miss since, so a client can still send a deletion and
close at once. A proxy whose clock is behind causes such 503s for that long after a miss.

## Limits

- If the network delays a direct client's request and delivers it before the client's close, the gateway gets the same
  bytes at the same time as for a new request, which must take effect. Only the client can date it, as the SDK does.
- A suspension of the gateway's machine stops the monotonic clock, which the owner's next announcement [reveals](bugs/suspension-dates-change-late.md) if it lasted over 0.5 s.
- In a resize, each exported page has the age of its program's last miss. A change whose slot has moved in a resize that
  has since ended gets 503 from its gateway. The first version did that for any moved slot: plain cancellations then often
  got 503 during a resize, and a miss in the source was still unknown to a request that began at the target.
- A program that does not exist is not exported, so its miss stays behind. Random resizes around a late deletion lost results in 4 of 150
  seeds, each time because the slot had returned to the shard to which the deletion was first sent. The end of a resize therefore
  counts as a miss of every program. That costs a 503 for the changes in flight at that moment.
- A late call is not a change in this sense: it destroys nothing, and its ID keeps it from running twice.
