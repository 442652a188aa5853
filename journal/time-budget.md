# Where the time goes in the target fleet

## Questions that need many machines

One machine carries about 150 of the 4,000 servers, and its cores are shared with other work. It cannot tell:

1. On four machines: whether the runner works across machines and through the loss of a zone, and what a call costs on
   cores that nothing else uses. That sizes the full run.
2. At full size: whether 4,400 streamed calls/s with whole histories fit in 64 cores, what grows with the number of
   hosts, shards and gateways, and how long the loss of a zone stalls a call.

## The limit

A relay that writes each stream every 110 ms needs these operations for the mean call of the trial below: 435 KB, 347 tokens and 59 writes.
`journal/experiments/relay_limit.py` measured them on the same virtual machines; the figures are those of the median machine.

| Operation | Each, µs | Per call, ms |
|---|---|---|
| Receive the body from the client, and send it to the server | 158 | 0.16 |
| Hash it | 10 | 0.01 |
| Read the server's stream, and write the client's | 2.4 + 10.6 | 0.77 |
| Scan each token's event | 0.24 | 0.08 |
| Two commits, each with one write and read to the primary and to each standby, and back | 6 × 13 | 0.16 |
| **Sum** | | **1.2** |

## Trial: 300 servers on four machines

Commit 5d97593f, one run. Three zones of one 8-core machine each, and one for the clients. Load 0.50, from 190 to 330 s of a run that began in the ramp.
The servers were saturated at 227 calls/s. plas and its store used 7.2 cores, or **32 ms per call, 26 times the limit**, which would be 96 cores for 4,000 servers.

| Role | Processes | Computing, cores | Kernel (mostly sockets) | Waiting for a core | Idle share of the busiest | ms per call |
|---|---|---|---|---|---|---|
| Engine hosts | 6 | 2.76 | 0.53 | 0.37 | 35% | 14.5 |
| Schedulers | 3 | 1.25 | 0.21 | 0.21 | 41% | 6.4 |
| Store members | 3 | 0.78 | 0.52 | 0.73 | | 5.7 |
| Gateways | 3 | 0.87 | 0.31 | 0.20 | 53% | 5.2 |
| Not plas: HAProxy; servers; clients | 1; 6; 4 | 0.34; 1.59; 0.95 | 1.16; 0.44; 0.28 | | | 6.6; 8.9; 5.4 |

| Phase of a call, s | p50 | p90 | p99 | Mean of the slowest 1% by first token |
|---|---|---|---|---|
| In the shard's queue | 0.01 | 3.7 | 33 | 47.7 |
| In the host's queue | 0.013 | 0.04 | 0.10 | 0.02 |
| The rest of the path to the first token | 0.13 | 0.30 | 2.1 | 0.44 |
| Server: load and prefill | 0.44 | 1.4 | 10.5 | 0.71 |
| Server: decode | 3.8 | 16 | 54 | 7.4 |
| The path after the last token | 0.024 | 0.07 | 2.0 | |

The last calls were those of long programs, which wait for a server by design. Short programs' p99 slowdown was 6.9, from 1,538 programs.
An engine host spent half of its time reading streams, 12% on prompt text, 6% on KV events and 6% on the ledger that the check needs.

### Found on the way

- **The supplied HAProxy configuration held every part of a stream for 200 ms**, because HAProxy corks a chunked response. The first token came
  0.2 s later than the server's own times allowed, and the last one did not. `option http-no-delay` removed it.
- The checker had never seen real servers with cancelled calls. It reported their documented charge, and calls that a full server's host had returned.
- A rehearsal with 150 servers on one shared machine measured only that machine: a load average of 146, and 10 stolen cores.
