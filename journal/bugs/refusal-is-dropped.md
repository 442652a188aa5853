# A server's refusal was dropped

**Found by** a model, testing the code for 0.4.0.

**Symptom.** A response with `message.refusal` reached the client as 200 with null content. After a first fix it arrived
as content, so a client that had asked for JSON parsed it as the answer. Beside content, it was still dropped.

**Cause.** The adapter did not decode the field, and neither a stored result nor a stream had a field for it.

**Fix.** A refusal has its own preview channel. The stored text ends with it, and `AnswerDetails.refusal_length` says
where it starts, so size limits, cache segments and follow-ups need no change. Each API renders its own form.

**Cost.** A further decoding of the details per response. If a reply has both content and a refusal, a Messages or
Responses client echoes two parts, which do not identify an inferred program.

**Tests.** tests/gateway/test_refusals.py and tests/engine/test_refusal.py.
