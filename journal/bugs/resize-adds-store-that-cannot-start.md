# A resize without PostgreSQL's programs left a fleet that could not start

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** `plas resize --store postgres` never ended if `initdb` was not on the `PATH` of `plas up`. The next `plas up`
exited, although the SQLite store was intact.

**Cause.** The launcher stored the new cell before any member had looked for its programs.

**Fix.** It checks the packages and programs of a new replicated cell first, and rejects the change without them.

**Cost.** None.

**Test.** tests/operations/test_missing_programs.py.
