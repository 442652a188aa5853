# A damaged page on an external primary cancelled calls that its standby could serve

Found by a model, reviewing the change that added `data_lost`.

**Symptom.** After one inverted bit on the primary, 20 admitted calls were cancelled for good, although the synchronous standby had
their prompts. In another table, the same damage still stopped the scheduler at a resubmission.

**Cause.** Only the replicated store asked its other hosts. An external store took the primary's error for a loss. The lookup of
absent keys reads outside a commit, and did not catch the error.

**Fix.** An external store has lost data only if it has no standby, or if every host of its URL reports the same damage. Otherwise the
scheduler stops and names the failover as the remedy. A failed lookup proves no absence, so the commit's read makes the diagnosis.

**Open.** A deletion on a page that fails PostgreSQL's checksum still stops the scheduler, and a scan for expired programs cannot pass
one. Skipping the row would acknowledge the deletion of text that stays on the disk and on the standbys. Only a superuser can zero the page.

**Cost.** A read of data that all hosts have lost stops the scheduler while one host is down, or if the URL names only a proxy.

**Test.** tests/store/test_postgres_external_losses.py.
