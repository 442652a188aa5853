# Moving a program with many short calls stalled its shards

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** A resize with four programs of 15,000 calls stalled other programs for 5 to 7 s on PostgreSQL.

**Cause.** Only bytes limited a page. One commit read about 28,000 rows, and another inserted them.

**Fix.** A page has at most 1,000 calls. The longest unrelated call then took 0.4 s.

**Cost.** The resizes took 13.9 and 11.1 s instead of 12.8 and 10.9 s, in one run each.

**Test.** `test_program_with_many_small_calls_moves_in_several_pages` in `tests/scheduler/test_returning_programs.py`.
