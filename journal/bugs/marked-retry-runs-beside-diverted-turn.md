# A marked retry ran again around a diverted turn

Found by a model, testing the fixes for a cell's outage.

**Symptom.** An SDK's retry in a session ran again, in 10 of 10 tries of each case.

1. The failed cell had admitted the call, and a side call of the session had been diverted. No release had that.
2. The call was in a diverted later turn, its own cell had returned, and the fallback cell was failing over.

**Cause.** The probe for a retry after a rejection had the session's alias, so any active program of the session admitted it. The wait for a lost
fallback shard was skipped once the session's first program had ended, although later turns can be diverted.

**Fix.** A shard admits a probe with `retry_count` only after its own rejection, and a gateway sends none before fleet version 6. Every marked
retry that its own shard does not know waits for a lost fallback shard. One that can have started a program waits before an active program of
its session may admit it.

**Cost.** While another cell is out, such a retry in a later turn waits as one in a first turn does: for 3 to 6 s, or for that cell if it can have
diverted programs.

**Tests.** tests/fault_simulation/test_diverted_retries.py.
