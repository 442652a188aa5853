# The Codex subagent test failed now and then

**Found by:** a model, running the test on a loaded machine.

**Symptom:** `test_subagent_belongs_to_the_program_of_its_parent` counted two programs instead of
one, in 2 of 3 runs on the code of 0.3.0.

**Cause:** The test was wrong. If the subagent finishes first, Codex sends the parent a
`<subagent_notification>` after the parent's last reply. That reply has ended the program, so the
further call starts a successor, as documented.

**Fix:** The mock server holds both agents' last replies at a barrier, and the test counts programs
there, when all five calls are admitted. In 18 runs on three cores, 4 had the notification and all
passed.

**Cost:** None.

**Test:** That test, in `tests/operations/test_codex.py`.
