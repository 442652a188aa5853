# A follow-up of a message with over 4,096 parts got 500

**Found by** a model, testing 0.4.0 before its release. 0.3.0 has it too.

**Symptom.** A Responses message of 5,000 text parts and an image was admitted. Its follow-up with new instructions
got 500.

**Cause.** Translated messages are not decoded, so they pass the limit on parts. The copy decodes them, and did not
expect an error.

**Fix.** The follow-up gets a 400 that states the limit. Rejecting the first request would break its repeat.

**Cost.** None.

**Test.** `test_copy_of_a_message_with_too_many_parts_is_a_client_error` in tests/gateway/test_waiting_follow_ups.py.
