# After the rollback of a retirement, `/results` gets 400

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** No name lists the results of a program that continued while its model was retired.

**Cause.** The model's name also reaches its former successor, so that a deletion is complete, and two lists cannot be
combined.

**Fix.** Open, not attempted. The cause stays, because a deletion that answered 200 and left text was worse.

**Cost.** None.

**Test.** `test_results_can_be_listed_after_the_rollback_of_a_retirement` (tests/models/test_retired_names.py).
