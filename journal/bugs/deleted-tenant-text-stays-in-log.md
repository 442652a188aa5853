# A deleted tenant's text stayed in the log

**Found by:** a model, testing 0.3.0.

**Symptom:** For about 20 minutes after `DELETE /v1/tenants/{tenant}` had answered with 200, the
table `log` held the tenant's prompts and checkpoints.

**Cause:** A deletion removed rows and archived prompts. Commits left the log only by age.

**Fix:** After its sweep, the gateway has each shard compact its log without retaining a commit. The
owner then deletes the earlier rows, and the gateway waits until the store has none of them.

**Cost:** The deletion takes at least one compaction, and answers with 202 meanwhile. Other tenants'
live prompts are archived early, or dropped if their clients resend them.

**Test:** `tests/scheduler/test_log_purge.py`, `tests/operations/test_backup_files.py`.
