# A backup zeroed the prompt of an admitted call

**Found by** a model, testing 0.5.0.

**How it showed.** The restored call failed for good.

**Cause.** One commit admitted the call, exported its program and deleted another. No log entry located the prompt, so
the backup erased it with the deleted text.

**Fix.** The commit lists the prompts of exported calls beside those of imported ones. Both stores share that code.

**Cost.** A backup that 0.5.0 has written keeps its zeros.

**Test.** `tests/store/test_backup.py`.
