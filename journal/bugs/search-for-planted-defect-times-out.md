# The search for a planted defect reached its timeout

**Found by** CI.

**Symptom.** `test_fleet_simulation_catches_broken_build[expire_during_resizes]` took 229 s on one commit, and exceeded 600 s on a later one.

**Cause.** It ran seeds until one showed a program that expired during its move. Few seeds do, and each change of the code selects others.

**What failed.** More resizes, slower commits and a shorter retention caught the defect in none of 20 runs. A stronger defect, which
also disabled `has_only_copy`, was caught in none of 20 seeds.

**State.** The case was removed, and then restored unchanged, because nothing else shows that the fleet simulation can find this
defect. On b448caaf, seed 39 catches it after about 200 s. About 1 seed in 25 does, so a later change can exceed the timeout again.
The simulation needs a workload that expires programs during their moves more often.
`test_moved_program_is_deleted_only_after_the_purge_of_its_source` (tests/scheduler/test_tombstones.py) fails with the same defect in
every run.
