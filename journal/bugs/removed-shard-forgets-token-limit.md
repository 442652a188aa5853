# A resize forgave a tenant's excess of tokens

**Found by** a model, testing the unreleased 0.4.0.

**Symptom.** A tenant that was 100 minutes over its `tokens_per_minute` was admitted at once after its shard had been
removed.

**Cause.** The usage records that a removed shard hands over had no bucket.

**Fix.** They include it, and the shard that first merges them adds the excess to its own bucket. It does not add the
part within the limit: that would reject a compliant tenant after several shards have merged into one.
A model that tested this fix saw a shrink under load forgive the excess step by step, as the share fell.
Keeping the excess at every lower share turned 10 s of rejections into 50 s after a growth, and was undone. Now only a
shard that the resize removes keeps its former share of this limit, until its records are merged.

**Cost.** During a shrink, a tenant can use the removed shards' share of the limit twice.

**Test.** `test_excess_of_a_removed_shard_passes_to_its_successor_once` (tests/scheduler/test_tenant_limits.py), and
tests/fault_simulation/test_resize_token_limits.py.
