# A retired part's call ID named another model's call

**Found by** a model, reviewing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** A program had one call ID in two models, and the first was retired. After the deletion of that part, a read
or cancellation under its name reached the other call. Without a deletion, no name could read the old call.

**Cause.** Any reply took precedence over a 410, and a retired name's search filtered no part.

**Fix.** The call that was submitted under the name decides, even if it is deleted, and otherwise that of the model with the
name. deleted-call-read-in-other-model.md has the mechanism.

**Cost.** One more round trip.

**Test.** tests/models/test_retired_names.py.
