# The pages of an unfinished import stayed for ever

**Found by** a model, testing 0.5.0.

**How it showed.** After the source was restored, a program that ran again under its ID continued the former one's
prompt, and a deleted tenant's text stayed.

**Cause.** An `IMPORTING` row counted as absent, and nothing visited it once no source listed its key. `drop_program`
and a tombstone's import also left its results.

**Fix.** Each of these drops the row with its results and prompts: a request that finds no other copy, a page that
contradicts it, and the scan for stale programs, which now also follows a resize with a recovery.

**Cost.** That further scan.

**Test.** `tests/fault_simulation/test_cancelled_moves.py`.
