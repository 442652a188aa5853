# The check of charges rejected a cancelled call's recomputes

**Found by** a model, testing the changes after 0.5.0.

**Symptom.** The checker reported 1% of the programs of a saturated fleet as overcharged.

**Cause.** A host charges a server's possible recomputes with their upper bound, and logs it. For an interrupted request, the checker allowed only the last ceiling.

**Fix.** It also allows the logged bound.

**Test.** `tests/bench/test_checker_service.py`.
