# The path on the target fleet

[The last run](target-fleet-rerun.md) left a call's path, its time outside the shard's queue and the server, at 150 ms (p99: 1.2 s). One machine reproduces the median, but not the tail.

## The questions

Written before the runs. One machine has no network, and no room for a cell at its full size beside its clients and servers.

1. On one cell at full size: how much of the path's tail is plas's own, beside a plain relay over the same hops, once each gateway has a machine of its own?
2. On that cell: which errors are the 503s after a zone's loss?
3. On all three cells, with the changes that those answers lead to: is the short programs' p99 slowdown within 10% of the simulation's? Do 4,400 calls per second fit in 64 cores,
   and the idle fleet in 5? Does any call stall for over 35 s after a zone's loss?
