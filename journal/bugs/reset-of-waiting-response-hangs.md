# A reset of a waiting response left its call without an answer

**Found by** a model, reviewing the results that wait during a store's outage, before their release.

**Symptom.** A server reset a connection whose large response the host was not reading, as its kernel does with a closed socket after some minutes. Once the store
was back, the call stayed open without a retry.

**Cause.** uvloop calls the reader of a socket with a pending error once, and stops polling it. That read returned buffered data, so the error was never seen.

**Fix.** The host clears the error before it reads again, and so reaches the end of the truncated response. The calls are retried within 3 s.

**Cost.** One system call per resumed response.

**Test.** `test_reset_of_a_waiting_response_ends_its_request` (tests/engine/test_large_responses.py).
