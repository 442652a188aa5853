# A gateway that had just started ran an SDK's retry again

Found by a model, testing the [wait for the slot map](new-gateway-misses-diverted-calls.md).

**Symptom.** No release had either case.

1. The retry of a call with an ignored field, such as `user`, in a session, an explicit program or a tool loop: 12 of 12 ran again if the
   scheduler paused briefly, and 1 of 12 otherwise.
2. The retry of a diverted call, if the gateway heard no scheduler for over 6 s: 14 of 14.

**Cause.** The request was translated before the wait, with the oldest fleet version, whose retry key covers the ignored fields. After 6 s it
went on with the configuration's map.

**Fix.** Every call without an ID waits, and is translated again if the map has a later fleet version. After 6 s, it waits as a lookup on its
shard, so that `outcome_timeout_s` and the gateway's budgets apply. A longer poll would have held bodies outside those budgets.

**Cost.** One more translation of the requests that precede the map.

**Tests.** The `test_new_gateway_*` tests of tests/fault_simulation/test_diverted_retries.py.
