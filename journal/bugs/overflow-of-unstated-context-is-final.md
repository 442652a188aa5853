# An overflow on a server without a stated context was final

**Found by** a model, testing 0.5.0.

**Symptom.** A prompt failed with 400 on a generic server that states no context length, although another server held it.

**Cause.** The shard took that server's context for `limits.context_tokens`, which no server exceeds.

**Fix.** The call excludes such a server by name, and tries the others. After 8 of them it tries only servers with a stated
length.

The balancer lends each shard a server with the longest stated context too.

**Cost.** A prompt that no such server holds is sent up to 8 times. A shard tries only its own servers without a stated
context, so such servers should be equal.

**Test.** `test_prompt_leaves_a_server_without_a_stated_context` and `test_overflow_tries_a_limited_number_of_such_servers`
(tests/scheduler/test_context_lengths.py).
