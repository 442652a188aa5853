# A backup that overlapped a resize lost usage

**Found by.** A model, testing 0.3.0 as an operator.

**Symptom.** While a backup copied cell 0, another model lost a shard. The backup succeeded, and the
restored fleet reported 18 of that model's 40 earlier calls.

**Cause.** A removed shard's totals went to the fleet's first shard, whose slots had not changed.
Both the backup and the check of a restored store judge a copy by its slots.

**Fix.** The totals go to the shard that takes over the removed shard's first slot. A copy from
before the merge then has outdated slots, and is rejected.

**Cost.** None.

**Test.** `test_usage_of_a_removed_shard_stays_in_the_cells_of_its_model` in
tests/models/test_model_resizes.py.
