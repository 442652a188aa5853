# Where the time goes in the target fleet

## Questions that need many machines

One machine carries about 150 of the 4,000 servers, and its cores are shared with other work. It cannot tell:

1. On four machines: whether the runner works across machines and through the loss of a zone, and what a call costs on
   cores that nothing else uses. That sizes the full run.
2. At full size: whether 4,400 streamed calls/s with whole histories fit in 64 cores, what grows with the number of
   hosts, shards and gateways, and how long the loss of a zone stalls a call.
