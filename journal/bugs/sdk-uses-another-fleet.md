# The SDK sent calls to another fleet at an advertised address

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** A cell's gateway stopped, and an unrelated `plas up` took its port. A client with only a correct URL ran
completed calls again in that fleet, and its new results were missing from its own.

**Cause.** The client prefers the gateways that `GET /v1/cluster` lists, and the upgrade did not identify the fleet.

**Fix.** That response and the response 101 carry a tag, which derives from `secret` and `fleet_id`. An advertised
gateway with another tag counts as unreachable. The client's own `urls` are not checked.

**Cost.** After a change of either setting, a client uses only its `urls` for up to a minute. The other fleet still sees
the API key in the upgrade request, which only TLS can prevent.

**Test.** tests/gateway/test_other_fleets.py.
