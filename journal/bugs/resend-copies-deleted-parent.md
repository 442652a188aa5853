# A proxy's resend needed the deleted parent of a copied follow-up

Found by a model, testing the changes for 0.6.0.

**Symptom.** A running follow-up without an ID and with new `instructions` got 400 if its parent had been deleted and its gateway then failed.

**Cause.** The next gateway copied the parent's prompt before any shard looked for the call. Only a call with a client's ID had a lookup first.

**Fix.** If the parent cannot be read, a possible resend is sent as a lookup, which joins an admitted call and admits none.

**Cost.** Behind a proxy, such a 400 takes one more round trip.

**Test.** `test_resend_of_a_follow_up_needs_no_deleted_parent` in tests/fault_simulation/test_proxy_resends.py.
