# A prompt reference just before the log's start could stop the archive

**Found by** a model, reading 0.3.0.

**Symptom.** PostgreSQL accepted a commit that archives a prompt from before the shard's `log_start`, as long as the archive
lagged. Once that part of the log was trimmed, `update_archive` would fail for good. Only a test produced such a commit:
the scheduler's log writer skips these prompts.

**Cause.** `check_references` compared with the archive's copy of `log_start`, which follows the shard's with a delay.

**Fix.** It compares with the shard's own `log_start`, as of the previous commit.

**Cost.** None.

**Test.** `test_reference_before_the_log_start_is_rejected_while_the_archive_lags` in `tests/store/test_postgres_proofs.py`.
