# A read of a deleted call can return another model's call

**Found by** a model, running random requests through an alias move, a retirement and a rollback: 4 of 400 programs. It
is open.

**Symptom.** A program has one call ID in two models, and one part is deleted. A read under the deleted call's name gets
the other call, whose `model` shows that.

**Cause.** Model names are recorded per part. Once both parts have used the name, nothing tells which of the two calls
was submitted under it.

**Fix.** None was tried. It needs the name of each call in its summary and in the tombstone.

**Cost.** None.

**Test.** The expected failure `test_read_of_a_deleted_call_finds_no_other_models_call_after_a_rollback`
(tests/models/test_moved_aliases.py).
