# A follow-up that revealed a tool was not charged for its recompute

**Found by** a model, reviewing the [bound of recomputes](recompute-bound-overcharges.md) before its release.

**Symptom.** Four follow-ups with a `tool_addition` filled a generic server's cache. The one that it preempted was charged 0.77 s for 1.19 s of work.

**Cause.** A parent's count lowered the bound of its follow-ups by all bytes that the server had not counted, which included a deferred or removed tool.

**Fix.** A message that changes the tools discards the earlier counts of its prompt, also those for the context limit.

**Cost.** Such a follow-up counts as one token per byte again, until its own response.

**Test.** `test_count_of_a_parent_does_not_bound_a_follow_up_that_changes_its_tools` (tests/engine/test_recomputes.py).
