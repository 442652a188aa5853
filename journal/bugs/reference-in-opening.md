# The repeat of a call that opens with an `item_reference` needed that item

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** A Responses call had an ID, no program or session header, and an `item_reference` before its first user
message. Once the referenced program was deleted, its repeat got 400.

**Cause.** The opening selects the root under which the call ID is indexed, and its hash covered the referenced text.

**Fix.** The root hashes the ID of each reference instead. A call with an ID is first looked up under the former root,
where 0.3.0 has stored it.

**Cost.** One more lookup for such a call, possibly in another cell.

**Limit.** A call of 0.3.0 still needs the item if its last turn has referenced that response. Its root then hashes the deleted
text, and nothing else leads to the root.

**Test.** `test_repeat_outlives_a_reference_in_its_opening` in tests/gateway/test_resubmissions.py.
