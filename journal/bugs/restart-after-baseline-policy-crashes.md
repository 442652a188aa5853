# A fleet could not start with `plas` after a baseline policy

**Found by** a model, testing 0.5.0.

**Symptom.** After a run with `--policy fcfs`, every scheduler with the default policy exited when it acquired a shard.

**Cause.** A baseline saves an empty state, which `plas` decoded as MessagePack.

**Fix.** An empty state means that there are no measurements.

**Cost.** None.

**Test.** `test_policy_takes_over_from_a_baseline_without_measurements` (tests/policy/test_admission.py).
