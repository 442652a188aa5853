# A copied conversation split a continued message

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** After a response with `continue_final_message`, a follow-up with new `instructions`, or in a
successor, sent the prefill and the output as two assistant messages.

**Cause.** The fix of follow-up-splits-continued-message.md changed the adapter, but the gateway also
assembles conversations.

**Fix.** The gateway's copy joins them too. Both use `extend_content`.

**Cost.** None.

**Test.** `test_copied_conversation_has_a_continued_message_as_one_turn`
(tests/gateway/test_input_fidelity.py).
