# Which scheduler gets a shard

The [run with 4,000 servers](time-budget.md) showed two faults of the assignment.

## A shard returned to the link that it had congested

One scheduler's machine had 18 times the retransmissions of the others. Its log shows the cycle: its round trip rose, its shard of 4,900 programs moved,
the idle link passed the probe, and the shard was back 6 s later. That happened twice in 11 s, and then the shard stayed. Its calls had a p99 path of 18 s, against 1.6 s.

A scheduler that loses a shard while it is slow now keeps reporting that round trip for 60 s. The *hold-down* doubles with each repeat, up to 16 minutes, as in route flap damping.
It replaces a deadline that held the round trip for the duration of one fenced commit. In `tests/fault_simulation/test_store_bandwidth.py`, a link of 100 KB/s had its shard back within 30 s, and now does not.

- **The scheduler reports it**, and its peers decide as before. A hold-down in each peer's view would differ in a peer that has just started, and the plans would disagree.
- **Only a minority is held down.** If all but one were slow for 3 s, that one would otherwise serve the whole cell for a minute.

| Not built | Reason |
|---|---|
| A high quantile, or the mean, of a minute's round trips, to detect packet loss | After a slow minute of the store, a restarted scheduler would be the only fast one, and get every shard |
| Moving a shard from a busy or slow processor | That scheduler was not saturated. With one shard per scheduler at 45% of a core, the shard's new owner would be at 90% |
| The time for which a scheduler waits for a core, or its machine's steal time | Both rise with its own load, so on equally contended machines an idle scheduler would always look faster, and an overload would move shards |

A link that is slow for under 2 s at a time therefore still keeps its shards.

## All orphans went to one zone

Ties were broken by name, and names follow zones. All 12 shards of the lost zone went to one of the other two. Schedulers know no zones, so a tie now goes to the machine with
the fewest shards, and then by a hash of a name on that machine. The schedulers of one machine keep the order of their names. In a unit test with 20 cells, the zones got 80 and 0 orphans before, and at least 30 each now.

## Statistics

Every gateway of a cell polls each shard every 3 s, and a reply visited all live programs, once for the shard and once for their model. That was 8% of a scheduler's time, and 73% while
hundreds of SDK clients connected. Four counters replace the visits, and `validate_state` checks them in every simulation. With 5,000 programs and 111 engines, `journal/experiments/statistics_cost.py` gives
0.53 to 0.74 ms per reply, against 0.84 to 1.20 (three alternating runs on a busy machine). That loop keeps the programs in the processor's cache, which a scheduler does not.
A cached reply was rejected, because a caller would not see its own requests.
An earlier change, fda946b7, sums the engines' tier profiles by column. Adding them one at a time had been a third of a reply's cost; the gain was not timed.
