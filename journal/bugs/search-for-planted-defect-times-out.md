# The search for a planted defect reached its timeout

**Found by** CI.

**Symptom.** `test_fleet_simulation_catches_broken_build[expire_during_resizes]` took 229 s on one commit, and exceeded 600 s on a later one.

**Cause.** It ran seeds until one showed a program that expired during its move. Few seeds do, and each change of the code selects others.

**What failed.** More resizes, slower commits and a shorter retention caught the defect in none of 20 runs. A stronger defect, which
also disabled `has_only_copy`, was caught in none of 20 seeds.

**Fix.** The defect needs a program that a request has moved, and whose source's copy the sweep has not purged yet. `SlowSweepScenario`
holds the sweep back until such programs can expire, and takes a backup then. It caught the defect in 5 of 10 seeds, against about
1 in 25 before, and the correct build passed all 10.

**Test.** `test_fleet_simulation_catches_an_expiry_during_a_move` (tests/fault_simulation/test_fleet.py).
