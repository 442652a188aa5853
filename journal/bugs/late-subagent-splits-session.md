# A late subagent of an earlier turn split its session's program

Found by a model, testing 0.5.0.

**Symptom.** After a background subagent of turn 1 had completed, a subagent of turn 2 started a program without attained service.

**Cause.** Each completed call, and each program that a new owner restored, made its program the target of the session's alias.

**Fix.** Only an admission replaces a target that expects calls, and an ended program replaces no other.

**Cost.** None.

**Tests.** tests/scheduler/test_inferred_programs.py.
