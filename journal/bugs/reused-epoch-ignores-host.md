# Engines stayed unused after a restore from a dump

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A `pg_dump` from before a scheduler's restart was restored without position files or `--clear-rollback`. An
engine host that was paused meanwhile never got another call.

**Cause.** The new owner had the epoch of the lost one. Its commits had passed the position that the host remembered, so no
rollback was detected. It took the host's higher generation for that of a later owner, and ignored the host. Attempt IDs
repeated too, so a call could get the result of a lost attempt.

**Fix.** Only a higher epoch means a later owner. Generations continue above that of each `Hello`, and attempt IDs above
those of each snapshot.

**Cost.** None. The rollback itself remains undetected in this case.

**Test.** tests/scheduler/test_reused_epoch.py.
