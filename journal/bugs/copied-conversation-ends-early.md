# A copied conversation ended at 20,000 messages

**Found by** a model, testing 0.5.0.

**Symptom.** A Responses conversation with tools got 413 at 20,000 messages, although the manual allows 65,536.

**Cause.** Each turn copies the conversation, and the copy had the limit of one request.

**Fix.** Only the shard's limit applies to a copy.

**Cost.** A copy can have three times as many messages to translate. Its size limit is unchanged.

**Test.** `test_copied_conversation_can_have_more_messages_than_one_request` (tests/fault_simulation/test_follow_up_forms.py).
