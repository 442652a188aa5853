# Each change of a server's excluded tenants moved the whole backlog

**Found by** a model, testing 0.5.0.

**Symptom.** With 17,000 agents on 112 full servers, one scheduling pass outlasted the lease, so the shard moved again and again.

**Cause.** A queued call's heap was named by the servers that did not exclude its tenant, which change whenever a stream ends.

**Fix.** A heap is named by the call's requirement and its tenant. A pass ends once no free slot is left that the blocked calls
cannot use, and finds the first of many heaps in logarithmic time.

**Cost.** None.

**Test.** `test_changing_exclusions_cost_no_placement_per_queued_call` (tests/policy/test_eligibility.py).
