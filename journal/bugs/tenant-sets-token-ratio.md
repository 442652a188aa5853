# One tenant's prompts set the token ratio of a server

**Found by** a model, testing 0.3.0.

**Symptom.** Prompts of many empty messages halved another tenant's throughput.

**Cause.** The adapter converts its token estimates by one moving average of the server's counts. A chat template makes an
empty message several times its estimate, so those prompts made every context look larger, and the cache look full.

**Fix.** Each of the latest 16 tenants has its own average, and the adapter uses their median. Of two medians, it takes the
one nearer to 1.

**Cost.** The contexts of a tenant with unusual prompts are estimated less well.

**Test.** `test_prompts_of_one_tenant_do_not_set_the_token_ratio` (tests/engine/test_cache_model.py).
