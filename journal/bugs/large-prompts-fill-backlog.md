# One tenant's large prompts made a scheduler reject other tenants' small ones

**Found by** a model, reviewing [prompts in pages](../prompt-pages.md) before their release.

**Symptom.** During a burst of 60 bodies of 8 MB, another tenant's short call got 503 `scheduler_overloaded` in one of three runs.

**Cause.** A gateway lets one tenant have 512 MiB of pending bodies, and a scheduler rejected every new request at 128 MiB of uncommitted ones.

**Fix.** A prompt of at least 1 MiB is rejected at three quarters of that limit.

**Cost.** A burst of large prompts gets its retryable 503 sooner. Smaller prompts, or one of over 32 MiB, can still fill the backlog.

**Test.** `test_large_prompts_leave_part_of_the_backlog_to_small_ones` (tests/scheduler/test_server.py).
