# A follow-up missed the program of a further source

Found by a model, testing 0.6.0 before its release.

**Symptom.** After a recovery had continued a resize from a backup of an earlier one, a follow-up without IDs started a new program.

**Cause.** Only the move from a slot's first source had the request's alias.

**Fix.** Every move has it. The program that it selects moves from the sources with later copies first.

**Cost.** None.

**Tests.** tests/fault_simulation/test_earlier_sources.py.
