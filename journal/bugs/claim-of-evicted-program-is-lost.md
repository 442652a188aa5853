# Two clients got one answer after an eviction and a takeover

**Found by** a model, testing a fix of 0.4.0.

**Symptom.** A paused gateway returned, and delivered a result that another client's retry had claimed.

**Cause.** Only a live program logs a claim, and this one had been evicted.

**Fix.** A program with an unclaimed call is not evicted. If a gateway's connection closes during the commit that ends
a program, the program becomes live again. For that, it stays in memory until its result has left, so that no request
loads and changes a second copy. The log is now the only record of claims.

**Cost.** Such a program stays in memory for at least the retry window.

**Test.** `test_claim_on_a_program_that_is_due_for_eviction_survives_a_takeover` and
`test_claim_of_an_ended_programs_uncommitted_result_survives_a_takeover` (tests/scheduler/test_undelivered_results.py).
