# Tenant limits missed cancelled calls, takeovers, reloads and other policies

**Found by** a model, testing 0.3.0. Another model found the reload case in the code for 0.4.0.

**Symptoms.** A tenant that cancelled its calls used 240,000 tokens in 9 s at a `tokens_per_minute` of 10,000.
A takeover forgot the tokens used. Raising the limit left a tenant rejected for 29 minutes. Under any policy but
`plas`, both limits were accepted and ignored.

**Cause.** The limits were soft state of the replaceable policy. It counted only completed attempts, and stored the
tokens as a time at the rate that applied when they were used.

**Fix.** The shard enforces both limits in `scheduler/core/tenant_limits.py`, before it asks the policy. It counts a
call when it ends, also if it is cancelled or deleted after its start, and adds the output that the engine reports
after the abort. The bucket holds tokens, and is logged in the tenant's usage record by the commit of the result.
A model that tested this fix got 429 after a resize, because the old shard kept all tokens at a part of the rate.
The level now shrinks with the rate.

**Cost.** Three more numbers in each logged usage record.

**Test.** `tests/scheduler/test_tenant_limits.py`.
