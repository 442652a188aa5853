# Work before a 503 was not charged

**Found by** a model, reviewing 0.3.0.

**Symptom.** A request that a proxy answered with 503 after it had lost its server, or that SGLang aborted with 503 while
it ran, cost nothing. The program's service could then be below its work.

**Cause.** The adapter took every 503 for the rejection of a full server.

**Fix.** Such a request is charged the time for which it was open, up to its grant. Only a 503 in the body of another server's
response with status 200, before any output, is free.

**Cost.** A full server's 503 costs its few milliseconds. They do not count towards priority.

**Test.** `test_failed_response_names_its_cause_and_its_work` (tests/engine/test_discovery.py).
