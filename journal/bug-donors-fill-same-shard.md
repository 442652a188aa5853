# Two donors filled the same empty shard

**Found by** a model, reviewing the code for 0.4.0.

**Symptom.** One host failure emptied two shards. In 3 of 6 runs, healthy calls of a third shard ran again 5 s later.

**Cause.** Hosts that acted together all chose the lowest empty shard. An engine cannot move twice while its first shard's
attempts run, so these were aborted for the sake of the other empty shard.

**Partial fix.** Each host chooses at random. Two simultaneous donors still collide half of the time on two empty shards,
because hosts do not communicate. A whole fix needs an engine that serves three shards, or an owner that can decline one.

**Cost.** None.

**Test.** `test_hosts_do_not_all_fill_the_same_empty_shard`.
