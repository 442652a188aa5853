# A call that waited for certain engines blocked the shard's queue

**Found by** a model, testing 0.3.0.

**Symptoms.** One server answered a call with status 500 while the other was full. New programs then waited 57 s, although the
first server was healthy and idle. A prompt that fitted only a busy engine had the same effect.

**Cause.** A retry avoids the server that failed it. A scheduling pass stopped at the first queued call that found no engine, and new
calls queued behind it.

**Fix.** A call that finds no engine moves to a heap for the set of engines that may take it. A pass serves all heaps in the order of
their keys, and skips only the heap whose first call is blocked. The call therefore keeps its position for its own engines.

**Cost.** While only restricted calls are queued, each new call causes a scheduling pass.

**Test.** `tests/policy/test_restricted_calls.py`.
