# A short server cut answers while a longer one was idle

**Found by** a model, testing 0.5.0.

**Symptom.** A Messages request with a prompt of 32,700 tokens got 68 of 400 output tokens from a server with a context of 32,768.

**Cause.** Placement compared only the prompt with a server's context.

**Fix.** [Eligibility](../eligibility.md) counts `max_tokens`. The estimate of a prompt can be too low, so a shorter server also
gets `max_tokens` unchanged, and its overflow moves the call.

**Cost.** Calls with a large `max_tokens`, or without any, do not use short servers.

**Test.** `test_call_goes_to_the_engine_with_its_adapter_and_room_for_its_output` (tests/policy/test_eligibility.py), and
`test_only_the_longest_server_may_lower_max_tokens` (tests/scheduler/test_context_lengths.py).
