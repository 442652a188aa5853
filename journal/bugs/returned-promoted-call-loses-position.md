# A promoted call lost its position when its host returned it

**Found by** a model, testing 0.5.0.

**Symptom.** On a full server, the first of six promoted calls ran fourth.

**Cause.** A host returns a call that gets no slot, and ordered promoted attempts by their arrival.

**Fix.** It orders them as the shard does: by the later of the start of the wait and the program's latest promoted request. A
returned attempt holds its position for one second, which covers the round trip.

**Cost.** If the call goes to another server, a slot that becomes free stays unused for up to that second.

**Tests.** tests/engine/test_server_promotion.py.
