# A host of many shards kept its waiting results in memory

**Found by** a model, reviewing the temporary files for results before their release.

**Symptom.** 60 results of 14 MB ended during a store's pause, on a host of 12 shards. It wrote one file, took 894 MiB, and left 35 responses unread. Their server's
send timeout ended them, and they ran again.

**Cause.** Four results per shard returned from their files at once, even without a lease, and were never written again. Their sum stopped the reading of responses.

**Fix.** A result returns only under a lease, and beyond 32 MiB for all shards only if it can be sent at once. Without a lease it is written again. The same run
has 56 files and no rerun. The host takes 379 MiB during the pause, and 600 MiB while it sends to all shards.

**Cost.** A shard's first result after an outage waits for its file to be read.

**Test.** `test_results_of_many_groups_share_the_memory_limit` (tests/engine/test_report_budgets.py).
