# A follow-up with its own program ID got 400

**Found by** a model, testing 0.5.0.

**Symptom.** A client that named one program per turn could not use `previous_response_id`.

**Cause.** A `parent` must be in the call's own program, so the gateway refused the request.

**Fix.** The gateway copies the conversation, as for a fork into another session. The request's keyed hash covers the parent's program, because call IDs repeat across programs.

**Cost.** One copy per turn.

**Test.** `test_follow_up_can_have_its_own_program_id` (tests/fault_simulation/test_follow_up_forms.py).
