# A burst that had ended rejected other tenants

**Found by** a model, testing the fix in slot-limit-ignores-weights.md. No release had it.

**Symptom.** With a burst of 3 s every 12 s, 75 of another tenant's 80 programs got 429 on a mostly idle fleet.

**Cause.** Heavier tenants yielded for 15 s after a rejection, even if the slots were free again.

**Fix.** They yield only while over half of the slots are in use.

**Cost.** None was measured.

**Test.** `test_no_tenant_yields_once_a_burst_has_left_the_slots` (tests/policy/test_tenant_fairness.py).
