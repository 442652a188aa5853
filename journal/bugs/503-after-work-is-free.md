# Work before a 503 was not charged

**Found by** a model, reviewing 0.3.0.

**Symptom.** A request that a proxy answered with 503 after it had lost its server, or that SGLang aborted with 503 while
it ran, cost nothing. The program's service could then be below its work.

**Cause.** The adapter took every 503 for the rejection of a full server.

**Fix.** Such a request is charged the time for which it was open, up to its grant. So is an error in the body of a
response with status 200, and a 4xx for a stream without output, since a prefill or a buffering proxy shows none. Only
a request that was never sent is free, or one that got a 4xx in less than a step.

**Cost.** A full server's 503 costs its few milliseconds. They do not count towards priority.

**Test.** `test_failed_response_names_its_cause_and_its_work` (tests/engine/test_discovery.py), and
`test_rejection_that_can_follow_an_output_is_charged` (tests/engine/test_answers.py).
