# `plas check --url` reported another tenant's results as lost

**Found by** a model, testing 0.3.0.

**Symptom.** With API keys and the histories of two tenants, a healthy cluster had violations of P1 and P3.

**Cause.** The key decides the tenant, so the other tenant's programs got 404.

**Fix.** The command compares the key's tenant with those of the histories, and exits with 2 before it reads.

**Cost.** None.

**Test.** `test_stopped_replay_passes_and_another_tenants_key_is_an_error` (tests/bench/test_checker_gaps.py).
