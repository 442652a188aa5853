# A cancelled call's cached prompt was billed as uncached

**Found by:** a model, testing 0.3.0.

**Symptom:** `/v1/usage` counted 50,007 uncached tokens for a call whose engine had computed 2.

**Cause:** Only a completed call's report has `cached_tokens`. Every other call had 0.

**Fix:** Once a call has output, the prompt tokens without a reported prefill count as cached. A
real server reports no usage for a request that is cut off, so its prompt still counts as uncached.

**Cost:** None.

**Test:** `test_cancelled_call_counts_the_prompt_tokens_without_prefill_as_cached` in
`tests/scheduler/test_usage.py`.
