# A page that ended with a deleted ancestor stalled its call

**Found by** a model, with the fault simulation of deleted responses. No release had it.

**Symptom.** A follow-up of a call with a deleted ancestor never got its prompt.

**Cause.** The shard refused the request for a [page](../prompt-pages.md) that ended with that ancestor.

**Fix.** It serves such a page.

**Test.** `tests/scheduler/test_host_prompts.py`.
