# A follow-up split a continued message into two turns

**Found by** a model, testing the code for 0.4.0.

**Symptom.** The child of a call with `continue_final_message` sent its server the prefill and the output as two
assistant messages.

**Cause.** A stored result did not say that it continued its prompt's last message.

**Fix.** Its details now do, and the adapter joins the two.

**Cost.** Results from before 0.4.0 stay apart. So do those of calls that set the server's own `add_generation_prompt`,
because llama.cpp then repeats the prefill in its reply.

**Test.** `test_follow_up_has_a_continued_message_as_one_turn` (tests/engine/test_requests.py).
