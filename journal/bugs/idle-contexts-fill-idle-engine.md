# Idle and rejected contexts made an idle engine look full

**Found by** a model, testing 0.5.0.

**Symptom.** At a utilization of 0.02, follow-ups of 100 sessions with one system prompt of 40,000 tokens waited a minute, and new
programs got 429. Prompts that a server had rejected caused 429 too.

**Cause.** For 10 s after a call, its whole context counted as load, even if others shared it or it never ran. The backlog then
divided those tokens among the running calls.

**Fix.** Each engine counts the prefixes of its idle contexts by hash, so a shared one counts once. A prompt that never ran counts
not at all, and a bound call's recompute at most as its own prompt. An engine that becomes idle gets a queued call at once, and a
program with an idle engine is not rejected for a backlog.

**Cost.** Hashes of each conversation's first prompt, and a few dictionary updates per call.

**Test.** `test_prefix_of_idle_contexts_counts_once` and the three tests after it (tests/policy/test_idle_engines.py).
