# A stored call got 410 from a gateway that had just started

**Found by** a model, in the seeded fleet simulation, before the release of 0.6.0.

**Symptom.** The repeat of a generated call ID got 410, and a later one got the result.

**Cause.** The gateway had not yet learned the fleet version, and derived the former root. That shard took the absence of a
generated ID for its expiry before it checked the root's version.

**Fix.** Under an outdated root, only an entry of the call index proves an expiry. Otherwise the gateway derives the root again.

**Test.** `test_generated_id_that_is_absent_under_a_former_root_is_not_taken_for_expired`.
