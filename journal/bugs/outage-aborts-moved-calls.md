# A scheduler restart reran the calls of a moved engine

**Found by** a model, reviewing the code for 0.4.0.

**Symptom.** A scheduler restarted 10 s after an engine had moved to an empty shard. 5 of 10 healthy calls ran again.

**Cause.** The host aborted the former shard's attempts when one of the two leases was missing, so that the other shard
would not wait. It did so even if both were missing, when an abort helps neither.

**Fix.** The abort needs a lease of the other shard that began 1.5 s ago and lasts for 1.5 s more. Until then a simulated
engine is suspended. The same condition applies to the 30 s timeout, which also covers real servers.

**Cost.** The new shard's calls on a simulated engine wait up to 1.5 s longer at each end of an outage. Leases that
return further apart still cause the abort.

**Test.** `test_attempts_outlast_an_outage_of_both_shards` in tests/fault_simulation/test_empty_shards.py.
