# An error that quoted the output was an overflow, and was free

**Found by** a model, testing 0.3.0.

**Symptom.** vLLM answers 400 after the whole output if its tool parser fails, and quotes the
output. If that held the words "context length", the request ran twice without a charge, and the
client got `context_length_exceeded`. A late 422 or 429 was free too.

**Cause.** The adapter searched the whole message for the words, and assumed that an overflow, and
any 4xx but 400, precede all work. It resent a request with a relaxed limit without settling the
first.

**Fix.** Only the text before a message's first quotation classifies it. Every 4xx is charged its
duration if it can have run, whatever it says. A relaxed request is queued again like any retry, so
each request is settled.

**Cost.** A real overflow of an unstreamed request, and a full server's 429, cost their duration. It
does not count towards priority. A proxy that quotes its server's overflow gets no retry with a
lower `max_tokens`.

**Test.** tests/engine/test_rejections.py.
