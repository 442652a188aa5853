# An active program's part in another model expires

**Found by** a model, reviewing 0.4.0 before its release. **Open.**

**Symptom.** A program called one model, then only another one for over `retention_s`. Its further calls to the first
model got 410, although the program was active.

**Cause.** Each part counts its own idle time. Only a submission that is routed through a retired model
[renews that model's part](bug-rollback-finds-expired-part.md).

**State.** No fix has been tried.

**Test.** `test_part_is_retained_while_its_program_calls_another_model` in tests/models/test_deleted_parts.py, which is
expected to fail.
