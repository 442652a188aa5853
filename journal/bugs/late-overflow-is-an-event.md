# An overflow after the start of a stream is only an event

**Found by** a model, testing 0.3.0.

**Symptom.** A streamed call waits for 10 to 50 s, and its server then rejects the prompt as too long. The client gets
the vendor's code and wording in an error event, where the server would have answered with 400.

**Cause.** Status 200 has been sent by then, to keep the client's timeout from ending the wait. Only the server's
tokenizer knows the prompt's size.

**Why it remains open.** The gateway would have to count each waiting prompt before it starts the stream. It keeps the whole
text only of chat and Messages calls without an ID, does not know which server will run the call, and would load the
servers just when they are overloaded. This was not tried.

**Test.** `test_overflow_after_the_start_of_a_stream_is_an_event` in tests/gateway/test_delivery.py, and the expected failure in
tests/known_issues/test_late_overflow.py. See also
[suspicion.md](../suspicion.md).
