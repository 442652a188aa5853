# Attempts on a cell's last host blocked resizes and retention

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A resize could not evacuate a cell whose only host had died. After a restart with a model retired, that
model's interrupted programs never expired, and blocked the next resize.

**Cause.** An owner that hears no host declares none lost, so that it can adopt their attempts after a partition. An
export waits for a program's attempts, and a program with an attempt is never idle.

**Fix.** A host's timeout also runs if an export waits for one of its attempts, or if all of them are cancelled. In the
first case the retry has somewhere to go, and in the second there is nothing to adopt.

**Cost.** During a resize, a pause of a cell's only host for over 4 s reruns its calls, as it does with several hosts.

**Test.** `test_resize_evacuates_a_cell_whose_last_host_has_died` (tests/fault_simulation/test_resize_continuity.py) and
`test_cancelled_attempt_on_the_last_host_does_not_keep_its_program` (tests/scheduler/test_retention.py).
