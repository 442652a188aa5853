# The progress bound ignored which engines hold a prompt

**Found by** a model, reviewing 0.3.0.

**Symptom.** With one large and seven small engines, the prefills of the waiting long prompts alone took longer than
`worst_case_bound_s`.

**Cause.** The bound divided the promoted work by the speed of all engines.

**Fix.** It divides by the speed of the engines that can hold `prompt_tokens`.

**Cost.** The published bound of long prompts rises in such a fleet. It is unchanged if all contexts are equal.

**Still open**, with expected failures in tests/policy/test_known_issues.py:

- The bound rises when engines are lost. No fix is possible: admitted programs may not be dropped, and fewer engines
  need longer to prefill each of them once.
- A flooding tenant gets one promotion per program and threshold. Each of its programs progresses. Promoting all of its
  calls would give its fan-outs the whole fleet at top priority, which breaks the isolation of tenants.

**Test.** `test_bound_covers_prompts_that_fit_only_one_engine` (tests/policy/test_promotion.py).
