# A clock step and a restart expire stored programs early

**Found by** a model, stepping the wall clock of a running fleet. Release 0.3.0 has it too. It is open.

**Symptom.** After a step of an hour and a scheduler's restart, a finished program got 410 at an age of 27 s, with a
`retention_s` of 600.

**Cause.** Rows have Unix times, and only the running process knows that its clock has stepped.

**Fix.** None was tried. A new process cannot tell a step from an outage, which also counts for such programs. A fix
must log the time for which the shard has served.

**Cost.** None.

**Test.** The expected failure `test_finished_program_is_retained_through_a_gap_in_time`
(tests/scheduler/test_retention.py).
