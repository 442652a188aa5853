# A retired part's call ID named another model's call

**Found by** a model, reviewing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** A program had one call ID in two models, and the first was retired. After the deletion of that part, a read
or cancellation under its name reached the other call. Without a deletion, no name could read the old call.

**Cause.** Any reply took precedence over a 410, and a retired name's search filtered no part.

**Fix.** A former model's tombstone decides if it has the ID and the name, as it does for a resubmission. If two parts
have the ID, the search repeats without a successor's part that has never used the name.

**Cost.** One more round trip in that case. If only the successor's part has used the name, the read still gets 400.

**Test.** tests/models/test_retired_names.py.
