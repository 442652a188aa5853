# A drain crashed the host of vLLM servers

**Found by** a model, testing 0.3.0.

**Symptom.** When one of a host's vLLM servers had drained, or moved to another shard, the host exited with a
`KeyError`. The calls of its other servers ran twice.

**Cause.** vLLM publishes KV events after its last request. They made the group that the engine had left schedule
a timer for it, and that timer looked the engine up.

**Fix.** A group schedules timers only for its members. For the same reason, a token count that ends after its
engine has moved is dropped: the new shard could have taken it for the answer to its own query.

**Cost.** Such a count ends in a retryable error after its timeout.

**Test.** `test_event_of_a_drained_server_sets_no_timer_in_its_former_group` (tests/engine/test_group.py).
The dropped count is an expected failure in tests/engine/test_moved_counts.py.
