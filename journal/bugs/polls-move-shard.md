# Polls of usage or of the dashboard moved a shard

Found by a model, testing 0.5.0.

**Symptom.** With 25,000 tenants, 50 polls of one tenant's usage per second caused five takeovers in 40 s, and the scheduler took 3.9 GB.
Dashboard polls did the same with 40,000 programs.

**Cause.** Each usage query copied all tenants, and each dashboard query visited all programs. Both bypassed the limit on requests per
commit, which any closed connection lifted too. The longest event took 13 s.

**Fix.** [Budgets](../event-budgets.md). A shard returns one tenant, one page of all, or its counts of calls. Dashboard queries share a
scan that takes many events. A closed connection loses its queued requests, which its gateway resends.

**Cost.** A large shard's tables can be seconds old. The totals of all tenants are exact per page, not at one instant.

**Tests.** tests/scheduler/test_event_budgets.py, tests/fault_simulation/test_overload.py.
