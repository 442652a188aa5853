# Completions of earlier requests hid an outage, and retries stayed on broken servers

**Found by** a model, reviewing the fix in [server-errors-end-admitted-calls.md](server-errors-end-admitted-calls.md).

**Symptom.** A burst of status 500 for 25 s failed 20 of 20 calls if requests from before it completed meanwhile, and none otherwise.
With six of eight servers failing, calls had nine attempts without a result.

**Cause.** Each completion emptied the set of failing calls, so each of them looked alone. A call avoided only its last four
engines, and a failing server looks idle.

**Fix.** A call counts as failing whatever others do. Only a request that has begun after a call's errors, and within the last 30 s,
shows that there is no outage. A call avoids one engine for each error.

**Cost.** Two requests of a shard that each cause their own error fail after 90 s on a busy fleet too, instead of 14 s.

**Tests.** The last three of tests/scheduler/test_retry_limits.py.
