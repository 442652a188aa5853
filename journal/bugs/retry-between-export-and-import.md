# A retry ran its call again between the program's export and import

**Found by** a model, reviewing 0.4.0 before its release.

**How it showed.** Clients left calls without an ID, and repeated them during a resize. With prompts of 2 MB, 3 and 9
of 80 calls ran twice.

**Cause.** The source forgot a program's abandoned calls at the export, and the target learned of them only with the
last page. A retry in between began a new program.

**Fix.** The source keeps the retry keys of an exported program until its purge. It answers a matching move with
`retried`, and the gateway completes that program's move before the request's own. The keys were at first only in
memory, so the call still ran again after a takeover of the source. The log now has them too.

**Cost.** Until the purge, each equal request reads one more page.

**Test.** The `export` cases of `test_retry_joins_its_call` in `tests/fault_simulation/test_retried_calls.py`, and
`tests/scheduler/test_exported_programs.py`.
