# A backup inherited deleted text from a backup by 0.2.0

**Found by** a model, which tested another model's suspicion that the redaction misses commits of earlier releases.

**Symptom.** Under 0.2.0, 60 programs were deleted at the moment of a call's submission. Its backup was restored and
upgraded. A new backup then held the last prompts of 30 of them with SQLite, and of 29 with PostgreSQL. Stores of 0.1.0
and 0.2.0 that had never been restored gave clean backups, before and after their upgrade.

**Cause.** If one commit admits a call and deletes its program, nothing refers to the call's prompt. The backup of 0.2.0
kept that prompt, but removed the program's entry. The redaction skipped every commit without an entry of a deleted program.

**Fix.** It also erases the prompts without a reference from all other commits of 0.1.0 and 0.2.0, unless a resize is open.

**Cost.** A backup decodes those commits in full. Those releases also left no reference to a call that was admitted and
cancelled in the commit that evicted its program. That prompt is erased from the log too; no call can continue it.

**Test.** `test_backup_erases_a_prompt_that_a_backup_by_an_earlier_release_has_left` in tests/store/test_backup.py.
