# A short server cut answers while the long one restarted

**Found by** a model, testing the fix of [cut answers](short-server-cuts-answer.md).

**Symptom.** With servers of 32,768 and 262,144 tokens, the long one was down for 8 s. A prompt of 32,760 tokens got 200 with 8 output
tokens. Under random restarts of six servers with adapters, 5 of 493 answers were cut.

**Cause.** A policy knows only its shard's present engines, so the short server counted as the longest. The shard waited for a longer one only
after an overflow, which no server reports for a call without `max_tokens`, and llama.cpp for no output.

**Fix.** The shard compares each call's needs with the fleet's longest recent context, and suspends the call while its own servers are too short.
When its longest context changes, it also takes such calls back from the policy's queue.

**Cost.** After the last long server has left for good, these calls wait 5 minutes before they use a short one.

**Test.** `test_call_waits_for_the_only_server_that_holds_its_output`, and the two tests after it (tests/scheduler/test_context_lengths.py).
