# One tenant's deletions of unknown programs gave other tenants 503

**Found by.** A model, testing 0.5.0.

**Symptom.** Beside 20,000 concurrent deletions of unknown programs, most finishes of another tenant got `outcome_unknown`.

**Cause.** A shard kept 4,096 misses for all tenants, and an evicted one counted as a miss of every program.

**Fix.** Each tenant has 4,096, and an evicted one counts only for that tenant. Beyond 32,768 in all, the tenant with the oldest
last miss is evicted.

**Cost.** Up to eight times the memory. More than eight tenants that flood one shard together can still cause such a 503.

**Test.** tests/scheduler/test_late_changes.py.
