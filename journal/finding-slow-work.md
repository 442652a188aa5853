# Finding slow programs and engines

The dashboard listed recently active programs, ordered tenants by rejections, and had rows only for busy engines. Placement
avoids a slow engine, so that engine was idle and had no row.

## Rankings

Tenants and engines are few enough to send whole, and the page sorts them. Programs are not, so each shard ranks its own by the
requested column. The slowdown chart's sample of 1,000 programs would miss most of the slowest 20, so the ranking visits every live program,
and computes only the sorted column. For 20,000 live programs, 2,000 of them open, that takes 35 ms per poll, beside 20 ms for
the other statistics. It runs only while a page is open. An index that each call updates would cost time when nobody looks.

Ended programs are kept in a heap of 50 per 5 s interval and class. Batch programs are slow by design, and would fill a common list.

An engine's state `slow` uses its calibrated speed. Tokens per second also fall with load, and an idle engine has none.

## Traces

| Option | Verdict |
|---|---|
| Spans in the gateway | It does not see a program's end, or a call whose client has left |
| The SDK in the scheduler | It needs about 400 µs per call, and its export thread would hold the GIL |
| Records to a child process | Kept. The scheduler never imports the SDK, and a full pipe drops whole calls |
| The client's `traceparent` as the parent | A program's calls come from different client traces, so it is a link |

The trace ID and the root's span ID are a hash of the program, so a takeover or a resize needs no state but one flag, which
keeps a program that returns from getting a second root. The sampler is asked about the root for every record: with the default
parent-based sampler, children of a root that is assumed to be sampled would all be kept.

The child inherited the lock of the data directory through uvloop's `subprocess_exec`, and can outlive a killed scheduler. It now closes its descriptors.

## Cost per call

`plas bench --rate 600 --api chat --duration-s 20 --warmup-s 6` with one process per role, alternately, on a shared machine with a load average of about 34.
The first row lacks these changes, [usage by day](usage-by-day.md) and the access log's fields.

| Version | Scheduler, µs per call | Gateway, µs per call | Added latency p99, ms |
|---|---|---|---|
| Before | 821, 838, 799 | 646, 656, 652 | 48, 37, 43 |
| After, traces off | 704, 894, 641 | 615, 682, 584 | 46, 37, 52 |
| Traces on, with the child's CPU time | 1,200, 1,243, 1,055 | 637, 651, 581 | 39, 36, 67 |

The noise hides the first difference. Under Cachegrind, a shard that runs programs of five calls needs about 1,100 more instructions
per call, and 5,800 more again if it builds trace records.
