# Pacing the event loop's wakeups (rejected)

At 4,000 calls/s on a busy machine, 38% of a scheduler's profile samples were in the event loop itself,
outside any Python callback. The guess was that many small reads, one wakeup each, were the cost, and that
sleeping up to 2 ms after a read, so that one wakeup serves several sockets, would save 20 to 30%.

`experiments/wakeup-pacing.patch` applies to 4dd0f13. Three alternating runs on an otherwise idle
32-core machine, with and without `PACE=0.002`:

```
plas bench --store postgres --rate 20000 --gateways 5 --schedulers 4 --engine-hosts 4 --workers 4 \
  --duration-s 15 --warmup-s 8
```

| | Cluster CPU per call, µs | Scheduler CPU per call, µs |
|---|---|---|
| Without | 796, 716, 689 | 126, 146, 140 |
| With | 793, 700, 662 | 159, 136, 131 |

The gain is about 2%, inside the spread. A busy loop already batches its reads, and an idle one has CPU to
spare. The runs were limited by the shared disk, at 33 KB written per call by the three store members.
