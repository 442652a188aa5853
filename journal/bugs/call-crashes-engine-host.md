# One call crashed every engine host that it reached

**Found by** a model, testing 0.3.0.

**Symptom.** With API keys and a generic server, a call with a tool and no message ended the engine host with an
`IndexError` at each attempt, also after a restart. Most of another tenant's calls got 429. A prompt of only an
assistant's prefill did the same with a `TypeError`.

**Cause.** The tenant marker was inserted before `messages[0]`, which did not exist. The adapter caught only three
exception types around a client's JSON, and attempts that were lost with their host counted towards no limit.

**Fix.** Both prompts get their marker. Any exception while a prompt is assembled or encoded becomes an
`InvalidPromptError`, which fails that call or token count with 400. The loss of a real server's host counts
towards the [limit on losses](unlimited-retries.md). A server's error code must be an HTTP status, and
`stop` can have any type.

**Cost.** A call that is running at 16 losses of hosts fails, even if it has caused none of them.

**Tests.** `test_prompt_of_only_tools_gets_a_tenant_marker` and `test_any_prompt_is_encoded_or_reported_as_invalid`
(tests/engine/test_requests.py), and the host's case in tests/scheduler/test_retry_limits.py.
