# A server's refusal was dropped

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A response with `message.refusal` reached the client as 200 with null content.

**Cause.** The adapter did not decode the field.

**Fix.** A refusal is the text of the result, streamed or not.

**Cost.** A client gets it as content, not in a `refusal` field, which stored results and the stream's channels do not
have.

**Tests.** tests/engine/test_refusal.py.
