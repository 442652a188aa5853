# A reference to a deleted response still resolved

**Found by** a model, testing 0.5.0.

**Symptom.** A conversation that had used an `item_reference` kept its text in later prompts after the deletion of that response.

**Cause.** The gateway translates only the items after the last output, and the shard supplies the earlier prompt by its key.

**Fix.** After the deletion of a call, no earlier prompt of its program is a base, so the gateway reads all references again. A reference to another program's
response still resolves until its own program ends or has a deletion.

**Cost.** One whole prompt after each deletion, and after each later load of that program.

**Test.** `test_reference_to_an_item_of_a_deleted_response_is_rejected` (tests/fault_simulation/test_follow_up_forms.py).
