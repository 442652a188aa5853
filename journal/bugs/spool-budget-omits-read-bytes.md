# A gateway's temporary files exceeded their budget

**Found by** a model, testing 0.6.0 before its release.

**Symptom.** Clients that stalled, read most of a response and stalled again kept more than 16 times `gateway.unsent_bytes` in `$TMPDIR`.

**Cause.** The budget counted the unread part of each file, but a file keeps its size until it is closed.

**Fix.** It counts whole files.

**Cost.** None.

**Tests.** `test_queue_returns_its_input_and_counts_its_files` (tests/http/test_output_queue.py).
