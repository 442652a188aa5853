# A partitioned scheduler kept shards beside one that seemed slow

**Found by** a model, reviewing 0.4.0 before its release.

**How it showed.** After the repair of one scheduler's MTU fault, a partition of the other from the gateways stalled a
shard for 18 to 47 s.

**Cause.** The first still reported a slow link. With both degraded, each kept half of the shards.

**Fix.** A link is slow only in comparison with schedulers that are not partitioned.

**Cost.** None.

**Test.** `test_scheduler_with_a_slow_link_takes_the_shards_of_a_partitioned_one` in `tests/scheduler/test_leases.py`.
