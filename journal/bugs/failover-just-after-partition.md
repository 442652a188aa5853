# The loss of the primary just after another member's partition stalls commits

Found by a model, testing under load, and reproduced by another.

**Symptom.** A member was cut off for 5 to 14 s, and the primary was killed 0.5 to 2 s after the repair. Calls stalled for 13 and 15 s
in two runs. In three runs, in which the returning member was the former primary, they waited until the killed one returned after
28 s. If the kill came once `plas status` passed, 13 of 13 runs stalled for at most 3 s.

**Cause.** The two faults overlap. A deposed primary restarts, and has no vote in an election of two until it has caught up.
In the run with a returning standby, the leader key was taken only after 14 s; why is not known.

**Open.** No fix was tried. A vote before the catch-up could [lose commits](restart-beside-lost-member.md).

**Test.** `test_commits_continue_if_the_primary_is_lost_just_after_its_predecessor_returns` in
tests/store/election_simulation/test_scenarios.py, an expected failure.
