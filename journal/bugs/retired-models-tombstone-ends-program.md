# A program's part in a retired model decided over its part in the new one

**Found by:** a model, testing 0.3.0.

**Symptom:** After a rollout, the part in the retired model expired, or was deleted with `?model=`.
Every new call of the still active program then got 410, as did the resubmission of a fresh result.
Conversely, a finished program accepted calls again once its model was retired. A native call
without `model` got 422 for a `parent` in the second model.

**Cause:** A route first asks the former model. Its tombstone answered for every call ID, because it
knew none. A finished program there only declined the call, and the next step created a new program.

**Fix:** The tombstone of an explicit program keeps a hash of each call ID, and answers 410 only for
those. Otherwise the step declines with a `RouteObstacle`: deleted, finished or an unknown
dependency. Later steps then admit only to an existing program, and the obstacle is the answer if
none does. A tombstone of an earlier release has no hashes, so later steps only look the call up.

**Cost:** 8 bytes per call in a tombstone. A call with `X-Program-Id` and no call ID now also needs
the retired model's cell.

**Test:**
`tests/models/test_rollouts.py::test_program_outlives_the_deletion_of_its_part_in_a_retired_model`
and the two tests after it.
