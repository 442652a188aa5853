# Different damage to one row on each PostgreSQL host stops the scheduler

Found by a model, testing the documented removal of an invalid page on an external PostgreSQL with a standby.

**Symptom.** After `SET zero_damaged_pages = on` and a plain `VACUUM`, each read of a lost row stopped the scheduler.

**Cause.** That zeroes the page only in the primary's cache. The primary reported a lost row and the standby an invalid page, but data
counts as lost only if all reports are equal.

**Fix.** The manual prescribes `VACUUM FULL`, which is durable and replicated.

**Open.** Different reports still stop the scheduler. A read covers several rows, so they can concern different rows, and accepting
them would report the loss of a row that the standby has.

**Test.** `test_row_with_different_damage_on_each_host_is_lost` in tests/store/test_postgres_external_losses.py, an expected failure.
