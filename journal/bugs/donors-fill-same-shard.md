# Two donors filled the same empty shard

**Found by** a model, reviewing the code for 0.4.0.

**Symptom.** One host failure emptied two shards. In 3 of 6 runs, healthy calls of a third shard ran again 5 s later.

**Cause.** Hosts that acted together all chose the lowest empty shard. An engine cannot move twice while its first shard's
attempts run, so these were aborted for the sake of the other empty shard.

**Fix.** An engine can finish the attempts of any number of former shards, so it moves again without an abort. If it returns
to one of them, the host cancels the drain in a new generation, which fences a delayed `Drained`. Each host also chooses
the empty shard at random.

**Cost.** After a collision, the other empty shard waits for one more move.

**Tests.** `test_attempts_outlast_two_donors_that_fill_the_same_shard` and `test_random_moves_and_lost_leases_repeat_no_call`
(tests/fault_simulation/test_empty_shards.py), and `test_hosts_do_not_all_fill_the_same_empty_shard`.
