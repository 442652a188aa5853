# `plas status` checked a certificate that the node had not loaded

**Found by** a model, reviewing the [checks of the status](status-passes-unseen-faults.md) before their release.

**How it showed.** With `watch_files = false`, a scheduler's certificate was renewed without SIGHUP. The loaded one expired, and the
command exited with 0.

**Cause.** The check of the validity period read the file.

**Fix.** It uses the content that the file had at the start or at the last reload.

**Cost.** None.

**Test.** `test_expired_certificate_is_a_problem_until_its_renewed_file_is_loaded` in `tests/operations/test_status_gate.py`.
