# A large rejection counted as a failure of its server

Found by a model, testing the guards against oversized requests before 0.6.0.

**Symptom.** A chat request with a PDF of 1 MB, which SGLang does not accept, got no 400. Release 0.5.0 answered 502 after three
attempts. With the longer retries of 0.6.0, it had no answer after 45 s and seven attempts.

**Cause.** SGLang's validation error quotes the message 28 times. Beyond 16 MiB, the host stopped reading, and raised an error
without the response's status.

**Fix.** Such a response keeps its status. Its message is the start of its body.

**Cost.** None.

**Test.** `test_rejection_beyond_the_size_limit_keeps_its_status` (tests/engine/test_connection.py).
