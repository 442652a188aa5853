# The tenant marker dropped parts of the system message

**Found by** a model, testing the code for 0.4.0. Release 0.3.0 has the bug too.

**Symptom.** With API keys and a generic server without `cache_salt`, the first system message lost its images and files,
and its texts were joined without a separator.

**Cause.** The marker was put before the message's text, which replaced its content.

**Fix.** The marker starts the first part if that is text, and is otherwise a further part. Always adding a part hid the
system prompt from a template that renders only the first one, as a model found on vLLM.

**Cost.** A server that accepts only a string there rejects the request, as it does without API keys.

**Test.** `test_tenant_marker_keeps_the_parts_of_the_system_message` (tests/engine/test_requests.py).
