# A gateway that had just started ran diverted calls again

Found by a model, testing the fixes for a cell's outage.

**Symptom.** In a resized fleet, the repeat of an acknowledged call ID in a diverted session ran again and returned another result: 15 of 30
if the gateway's scheduler paused briefly, and 2 of 30 otherwise. No release had that. The SDK's retry of a diverted call ran again too, 14 of 14.

**Cause.** Until it hears a scheduler, a gateway has the configuration's slot map, which has no resize. It therefore knew one fallback root
instead of six, and took a tool call ID with another one for that of another session. A fleet that began with one cell also seemed to have no
fallback at all.

**Fix.** The roots that select a call ID's program no longer depend on the map. A call without an ID [waits](new-gateway-computes-former-retry-key.md) for the fleet's map.

**Cost.** A follow-up of a diverted session lists sixteen roots also in a fleet without a resize, which takes about 30 µs.

**Tests.** The `test_new_gateway_*` tests of tests/fault_simulation/test_diverted_retries.py.
