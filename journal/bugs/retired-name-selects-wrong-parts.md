# A deletion under a retired model's name missed a part, or deleted an unrelated one

**Found by** a model, reviewing 0.4.0 before its release.

**Symptom.** `DELETE ?model=RETIRED` deleted a part that began while the fleet accepted any name. It answered 200
and left a part that had continued without `model`, and after a rollback, one that had used the retired name.

**Cause.** The first kind of part recorded no names and matched all. The second had recorded only the empty name.
A served name selected only its own model, although its calls stayed in the successor.

**Fix.** Such a part records later names after a marker, and only a recorded name matches. If the first recorded name
is empty or missing, the request gets 400 `model_required`. The gateway reads the program before a finish or deletion,
so this error changes nothing. A served name also reaches the models that took its calls while it was retired.

**Cost.** One more round trip under such a name, and after a rollback, the successor's cell. No name finishes or deletes
only the old part of an ambiguous program. If such a part begins between the read and the deletion, the 400 follows the
deletion of the old part.

**Tests.** tests/models/test_retired_names.py.
